# Tasks crowded a country's file off the slow links

Class 5. Fixed.

**Seen.** Ten million premises were acknowledged after 158 s, where the links need 31. Three copies' worth had crossed by then.

**Cause.** Every free thread abroad got a task at once, and fetched its blocks beside the file. The file also crossed each link whole.

**Fix.** [The file goes first, over both links, and tasks leave only as earlier ones arrive](../feeding-a-fleet.md).

**Tests.** sim: `a_file_crosses_as_soon_beside_its_tasks_as_alone`, `other_sites_take_no_more_tasks_than_their_links_can_bring_in_time` and `it_leaves_its_site_over_two_links_at_once_and_waits_for_no_dead_site`.
