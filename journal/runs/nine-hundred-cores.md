# Release 0.4 on 900 cores

**The questions.** The targets are set for 900 cores, and 0.4 had run on [336](a-machine-for-each-job.md). One machine of 32 cores cannot show these:

1. How long do a quarter, the nine regional requests and a million premises take on 112 machines of eight cores, while machines die?
2. What does the death of the busiest machine cost, and the loss of a site?
3. What do the other 103 machines buy over nine?

The cluster begins with nine machines for the third, and then grows.
