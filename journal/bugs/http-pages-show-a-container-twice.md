# The pages of an HTTP listing show a container twice

Reports: a tester. Harm: wrong answer. State: fixed.

**Found by** a review of the limits in the manual, which said that two pages may be of different moments.

**How it showed.** A container moved from a page that had been read to one that had not, and the listing had it in both slots. The other way round, it was in none.

**Fix.** `next` carries the time and the share's generation of the first page. A later page whose range has been written since is taken back through the history, and gives 409 if that fails. At first it always gave 409, and a busy map over the 8 MiB of `whole=true` could not be listed at all.

**Test.** `test_pages_of_one_moment` and `test_pages_of_entries_that_have_gone` in `over_http.py`.
