# 4.4: an archive did not identify its cluster

**Found by** review, and by a model-run tester: the archiver continued a rehearsal's archive, and the restore had 40 of 60 payments.

**Cause.** Only the shard count and the terms were compared, and young clusters share both.

**Fix.** The archive records the certificate authority, as a data directory does, and `run`, `verify` and `restore` check it. For clusters that share their secrets, the archiver reads
its last entry with commands again, at its start and after a failed read, and stops if they differ.

A restore cannot tell such clusters apart: it has only the secrets and the archive, and a rehearsal of a restore is the same operation. An archive of 0.2.0 is bound once the archiver has read every shard without a conflict.
The first version bound it at the start, so on real processes a run against another cluster failed and still marked it. `bindsAnArchiveWithoutAnAuthorityOnlyToTheClusterThatContinuesIt` fails without that change. With it, that run left no marker.

**Tests.** `ArchiverTest.neitherContinuesNorRestoresTheArchiveOfAnotherCluster` fails without the fix. `ShardArchiveTest.stopsAtOtherCommandsAfterARestartOrAFailedRead` was run only with it.

**Rerun.** `verify` and `restore` refused an archive under another authority. `run` continued its own archive, and refused it after `init` with the same secrets.

**Cost.** An empty file. The archiver must restart during a replacement of the authority.
