# A country's proof, at full size

**The questions.** One machine now proves a million premises. Ten million need more memory and more cores than it has, so only separate machines can say:

1. Are ten million premises proved on 900 cores while machines die, and what do they wait for?
2. What do they take from the files to a plan, with no route over 20 km?
3. What is the worst of five quarters?
