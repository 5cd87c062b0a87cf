# Small peers with a large batch start their presolves again and again

Class 5. Open.

**Seen.** Forty city maps (twenty copies each of two) went to six peers of 160 MiB and one thread, which shared about two cores. A site was wiped early on. At a4fbfecd the peers logged "short of memory because of requests or other jobs,
so the workers start again" 199 times, and took about five times the CPU. Sixteen jobs missed a deadline of 240 s, and were proved later. With another seed, nineteen missed it at 58f3f422 and none at 4a47b430, which still ran short 149 times.

**Likely cause.** `schedule/pool/rooms.rs` admits presolves by `to_work`, which is only what one needs to begin. They grow, and keep their memory while paused. Fewer are admitted only while the throttle has a limit.
But `Throttle::on_shortage` sets none if requests and idle files held over a quarter of the memory, since freeing those should be enough. With a batch they probably fill up again at once. So each shortage drops every presolve,
paused ones too, and as many start again. Only 5 of the 204 shortages set a limit. The logs do not say how much was files and how much requests.

A limit is also lifted as soon as any of its jobs ends, so a batch pays for a new shortage about once a job.

**Fix.** None yet. To try: set the limit when a shortage recurs, whatever was freed, and raise it by steps. Meanwhile give peers more memory, or submit fewer maps at once.

**Test.** `presolves_that_fit_alone_end_though_idle_files_are_freed_at_each_shortage` in the simulator's `turns.rs` is expected to fail. The simulator's machines count only running workers' memory, so the test itself reports a shortage
in each second in which two run. Forty presolves are 80 s of work. If the host frees nothing, they end after 188 s and 40 shortages. If it frees 41 MiB each time, none has ended after 1,000 s and 500 shortages.
