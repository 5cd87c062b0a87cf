# A large site keeps a country's file from its own gateway

Class 5. Open.

**Seen.** On 111 machines ten million premises were acknowledged after 107 s, where 18 machines took 56. The job runs meanwhile, in its first site alone.

**Cause.** The other sites fetched the file from the first site's gateway, which offers it only once it is whole. That took 50 s, in which the submitter's peer sent about nine copies at home.
That peer was probably a leaf, so that the file also had to reach a relay first.

**Tried.** Only gateways fetch it at home until it has crossed. In the simulator the submission then went unacknowledged, probably since the relay waited too.

**To try.** Let only leaves wait. Or have the submitter's peer offer the file to the other sites' first gateways itself, as it does in a small site.

**Test.** sim: `a_large_site_does_not_keep_a_file_from_its_own_gateway`, an expected failure. It takes 7 s, where the links need 1.4.
