# Small peers with a large batch start their presolves again and again

Class 5. Fixed.

**Seen.** Forty city maps (twenty copies each of two) went to six peers of 160 MiB and one thread, which shared about two cores. A site was wiped early on. At a4fbfecd the peers logged "short of memory because of requests or other jobs,
so the workers start again" 199 times, and took about five times the CPU. Sixteen jobs missed a deadline of 240 s, and were proved later. With another seed, nineteen missed it at 58f3f422 and none at 4a47b430, which still ran short 149 times.

**Cause.** `schedule/pool/rooms.rs` admits presolves by `to_work`, which is only what one needs to begin. They grow, and keep their memory while paused. Fewer are admitted only while the throttle has a limit.
But `Throttle::on_shortage` set none if requests and idle files held over a quarter of the memory, since freeing those should be enough. With a batch they probably fill up again at once. So each shortage drops every presolve,
paused ones too, and as many start again. Only 5 of the 204 shortages set a limit. The logs do not say how much was files and how much requests.

A limit was also lifted as soon as any of its jobs ended, so a batch paid for a new shortage about once a job.

**Fix.** A shortage that drops a presolve for the second time sets the limit, whatever was freed. That limit then lasts for 30 s at least, unless no presolves are left to crowd each other (`schedule/pool/memory.rs`).
Searches lose little by a stop, so requests still cannot throttle those. Raising the limit by steps was not built: where only one fits, the first step is the next shortage.

**Test.** `presolves_that_fit_alone_end_though_idle_files_are_freed_at_each_shortage` in `sim/src/tests/rooms.rs`. The simulator's machines count only running workers' memory, so the test itself reports a shortage
in each second in which two run. Forty presolves are 80 s of work. If the host freed nothing, they ended after 188 s and 40 shortages. If it freed 41 MiB each time, none had ended after 1,000 s and 500 shortages.
Now they end after 134 and 128 s, with 7 and 6 shortages. Up to 40 s of that are their trials, which are lost. The test allows 150 s, where it allowed 400, and plays two long presolves too.
