# The pages of an HTTP listing show a container twice

Reports: a tester. Harm: wrong answer. State: fixed.

**Found by** a review of the limits in the manual, which said that two pages may be of different moments.

**How it showed.** A container moved from a page that had been read to one that had not, and the listing had it in both slots. The other way round, it was in none.

**Fix.** `next` carries the time and the share's generation of the first page. A later page whose range has been written since gives 409. A busy collection could then never be listed, so `whole=true` reads up to 8 MiB in one answer, as lists already were.

**Test.** `test_pages_of_one_moment` in `over_http.py`.
