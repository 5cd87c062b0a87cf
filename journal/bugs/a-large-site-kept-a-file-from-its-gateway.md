# A large site kept a country's file from its own gateway

Class 5. Fixed.

**Seen.** On 111 machines ten million premises were acknowledged after 107 s, where 18 machines took 56. The job ran meanwhile, in its first site alone.
The gateway is also the deputy. It was still parsing when its planner died, 74 s into the job, so no deputy took over.

**Cause.** The file climbed from a leaf to a relay, and from there to the gateway, which offers it abroad. Each level waited for all of it.
Meanwhile the submitter's peer sent about nine copies at home: to both its relays, to the keepers and to the peers that it feeds.

**Tried.** Only gateways fetch it at home until it has crossed. The relay then waited too, and the file never reached the gateway.

**Fix.** Whoever has a large file that two sites have yet to store offers it to the first gateway of every site, once a beat. Until then the others take it only from their feeders, or after 20 s without one.
The gateways get the widest window, since they are the next deputies. [The figures](../feeding-a-fleet.md#the-files-first-steps).

**Test.** sim: `a_large_site_does_not_keep_a_file_from_its_own_gateway`. It took 7 s, and takes under 3. The links need 1.4.
