# A computed update that changed nothing dropped a decimal's scale

Reports: a tester. Harm: lost data. State: fixed.

**Found by** the tester of the clients, by reading.

**How it showed.** A program read a stored 5.00 as an `int`. Its `Update.max("fee", 3)` stored 5, though the scale is to stay until the field is changed.

**Cause.** The client computes on a field that is stored in a wider type. It wrote each result in its own type, where a put or a plain `set` keeps the stored form of an equal value.

**Fix.** A computed field that ends as it was read keeps its stored form too.

**Cost.** None.

**Test.** The write "max scale" in `EveryPathTest`, on each path and in a race.
