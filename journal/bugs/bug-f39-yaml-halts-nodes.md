# F39: a comment in the configuration halted every node

**Found by.** A model-run tester of a7cef10.

**How it showed.** A surrogate pair at one index in 1,025 halted all 17 nodes.

**Cause.** snakeyaml-engine 3.0.1 read past its buffer, and the reread treated the exception as fatal.

**Fix.** Version 3.2. Any other failure of the parser is an invalid file, which a running node logs and ignores.

**Test.** `ConfigurationFileTest.readsASurrogatePairAtAnyIndexOfAComment`, which fails with 3.0.1.

**On real processes.** The script passes.

**Cost.** None.
