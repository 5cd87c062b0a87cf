# A comparison did not add up

Class 1. Fixed.

For Lauf with lower revenues, added less dropped was -1,272,350, and the change -1,295,578. A cable counted as kept if any cable of the other plan lay within 3 m, so a neighbour's drop hid one that was cancelled. A new price on kept cable was in neither column.

| Now (`plan/overlap.rs`) | Why |
|---|---|
| Cables that both plans have exactly are paired first, one to one, and cover nothing else | The neighbour's drop is spent on its own twin |
| The drop of a site that only one plan serves is never kept, unless it is paired so | Two neighbours may swap. Flats share one line |
| A plan and its variant are matched within 5 cm, and only two imports within 3 m | On one map, the path beside a street is another way |
| What is kept and costs more is added, and what costs less is dropped | The columns then add up exactly, also after a new tariff or survey |

Test: `what_is_added_less_what_is_dropped_is_the_change`, on seeded villages with five kinds of change.
