# The quarter and the regions on machines of eight cores

**The question.** The targets of 15 s for a quarter and 60 s for a region assume that each job has a machine of eight cores. On 32 cores the 40 jobs share four such machines,
with the client and the links' relay. So no local run can say how long the quarter takes, or whether the upload or the slowest map decides it.

The smallest cluster that can is 42 machines, one for each job and two to die. The regions need only nine.
