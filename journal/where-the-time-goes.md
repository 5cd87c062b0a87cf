# Where the time goes

**The questions.** On 32 cores the quarter's 40 jobs share four machines' worth of cores with the client and the links, and a country has one machine's memory. So only separate machines can say:

1. What part of a quarter's time on 900 cores is the upload, the links, the placing of jobs, the slowest map and the acknowledgement?
2. What does a country of two million premises or more wait for, and what breaks first?

The fleet has the size that the targets name: 111 machines of eight cores in three sites, and one for the client.
