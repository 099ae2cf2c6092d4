# Python cannot list a map whose tuples have two forms

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the clients.

**How it showed.** Once a map had the keys `("A", 7)` and `("A", "7")`, `Map.items` raised a `TypeError`.

**Cause.** It sorted with Python's own order, which has none between types. The cluster allows such keys, since TypeScript may mix forms on purpose.

**Fix.** Tuples are sorted as the cluster sorts them.

**Cost.** One call for each key of a listing, and a small list for each tuple.

**Test.** `test_client.py`, `test_tuples_of_several_forms_are_listed_in_the_stored_order`.
