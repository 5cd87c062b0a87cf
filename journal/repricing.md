# Other prices without an import

**The problem.** `what-if --tariff` imported the map again from its recipe, which took 52 s and 20 GB for ten million premises. The variant had other numbers, so `--start` also drew the old plan whole, and traced it by place.

**The wrong guess** was that other prices need no new drops unless a road is forbidden. Reading the import for every use of a price found more:

| What rests on a price | So the new prices must keep |
|---|---|
| Lines that lead on at one price are one road, and a site gets one drop to each | Which lines cost the same |
| Free cable is one cluster, and gets no drops at walls | Which are free |
| Of two lines that lie on one another, the cheaper comes first | Their order, where two have the same ends and length |
| A drop takes the price of the dearest thing that it crosses, and a forbidden main road is a last resort | Every crossing's price |
| A reach cuts drops at shares that the file does not hold. Fees and rings add edges by cost | With those it imports again |

| Option | |
|---|---|
| Always keep the old drops | The quickest, and arguably the fairer comparison. But a site would lack a drop to a road that has become cheaper than its neighbour, and the variant of a text would differ from that of its pieces |
| Reprice the whole draft | It would serve texts too. It needs the graph and the legend in memory, which is most of the 20 GB, and a text is imported in seconds anyway |
| **Reprice piece by piece where an import would find the same graph, and else import** | Kept |

**The costs are an import's, to the cent.** A road is cut at whole centimetres, and only its running total is rounded. The file has no such lengths, but each centimetre costs at least one unit, so the old totals give them back.
Every old cost is worked out again on the way, and one that differs sends the whole change to the import. A test holds 60 random towns against that, twice each.

The variant keeps its numbers, so the old answer's edges are its start as they are.
