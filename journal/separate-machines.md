# Power loss and packet loss on separate machines

## Questions

One machine cannot answer these. Its kernel emulates no packet loss, the sandbox's link proxy hides the round trip from TCP,
and a killed process keeps its unsynced writes.

1. At an MTU of 1,500 and 12,000 payments/s, what does 1% loss between the sites add to p99, with BBR and with CUBIC? The target is one round trip.
2. Does the two-path commit rule keep every approval through a power loss of the active site, and of everything?
3. With the `spread` layout and real delays, what does the loss of the third location cost?

The smallest cluster that carries this rate has about 75 cores: at this MTU a machine's tunnel carries only a few hundred Mbit/s.
