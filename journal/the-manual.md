# A manual of 40,000 words

**The problem.** At 80ce878d `docs/` had 57,700 words, and the aim was 40,000 with no fact lost. [Earlier passes](less-for-old-programs.md) had shortened sentences until some were riddles, such as "That costs a job that resumes one nothing".

## What was done

| | Words |
|---|---:|
| Before | 57,700 |
| The certificate's format and the checker's rules, moved to `crates/proof/spec/` | -11,350 |
| The pages on the lab, the simulator and the promises' tests, moved beside their code | -5,800 |
| The solver's table of files, and the layout of a file in pieces, likewise | -1,550 |
| All other edits together | +300 |
| After | 39,300 |

**So the aim is met by moving, and not by cutting.** What moved is what only someone who works on that crate needs. Each has a short page left in the manual, and the link test now covers them all.
On the pages that stayed, about 3,500 words were struck out and as many written. The cuts were repeats: the steps of an upgrade stood on three pages, ten rows of the known limits restated the promises or the rules for roads, and the address registers and the tolls were each described twice.
The new words went into plainer sentences, and into two things that no page had said outright: the special classes of a sheet of tariffs, and what a ticket is.

We had expected to find thousands of words of repeats. To see whether reading had missed them, every two sentences were compared by their rare words. The 75 closest pairs were nearly all a definition in the guide beside its rule in the reference, or no repeat at all.
A much shorter manual needs a product with fewer rules, above all in `import`.

## The promises beside 0.5's

They were on two pages, of which one listed tests. They are now on one. Compared with 550fb3df, these had been lost in shortening, and are back:

- A refusal says why, and the 15 s hold however many files are still to be copied.
- A new job's two disks are in two data centres.
- Searches of real graphs have missed the 60 s of promise 5. That admission had gone.

Two things are weaker than in 0.5, and the page now says so. A submission that is retried across an upgrade is refused. A large job's trees are [verified by one or two machines](large-jobs.md), where every gateway and keeper with the memory did so.
Promise 1 also gained capacities, which the page had left out.
