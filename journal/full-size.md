# The main job at full size

## Questions

One 32-core machine saturates at a third of the target: 12,000 payments/s with 36,000 retries/s from pools cost 10.8 s of failed checkouts there,
mostly because the generator and the edges share its cores. Only more machines can answer these:

1. At 36,000 payments/s from 400,000 merchants' pools, on the target's 192 cores and an MTU of 1,500, what does each incident cost?
2. Where does the time of a first takeover with 108,000 retries/s go?
3. At which rate does it break, and what breaks first?

The smallest cluster has the target's 192 cores, and about 115 for generators, simulators and the checker. A generator pays for the other half of each handshake.
