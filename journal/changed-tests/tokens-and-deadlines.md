# A second reading of the changed tests of tokens, HTTP and deadlines

| Test | Verdict |
|---|---|
| `AccessTest` | Stricter. An id with a short owner belongs to nobody, which includes the two deleted cases of a late birth and a second ration |
| `DataFolderTest` | The end of short owners is no longer noted, so that demand went with it. Both stored forms must stay readable |
| `SavedDataCheck` | As strict. The same outcomes are demanded, by an operator, and unused short ids must now be refused |
| `RevocationsTest` | Weaker on purpose in one case: the expected failure of the cut-off gateway now demands the documented limit |
| `StuckPodsTest` | Stricter. The old demand, to delete a running pod that is not ready, was the bug |
| `JwtAuthenticatorTest`, the silent provider | As strict, by order where it went by 800 ms |
| `JwtAuthenticatorTest`, the expiry | As strict. It demands the stored expiry, and a refusal past it, in place of a sleep |
| `HttpTest` | As strict for HTTP. It revokes with `--issued-before now`, which never exits with 3 |
| `LargeTransactionTest` | Weaker on real servers. `LargeCommitTest` holds leaders up for 1.75 s and demands no election, but cannot see real work that grows longer, or that blocks the thread which keeps followers calm. Only a benchmark can |
| `TypeScriptTest` | As strict. It runs the same four commands, and all twelve shards |
| `TestCluster` and `Ran`, with 60 s | No test of theirs asserts the default of 10 s, or a timeout by it. They no longer notice a stall of 10 to 60 s, which the simulation's deadlines must find |

With the queue of `./test`, every test class in the sources had a job in a whole run. A JVM that ends, a failed set-up and an empty selection fail the run. A method that is divided by case would lose its cases beyond 20,000.

## Changed by the reader

| Test | Change | As strict? |
|---|---|---|
| `test_pages_of_one_moment` | It demands the entries of the first page's moment, where it demanded 409 | Stricter. `test_pages_of_a_listing_that_is_too_old` demands the 409 |
| `ChartTest.secured` | It names an audience | Yes, and leaving that out must fail |
| `test_pages` | It demands all entries in one answer of `whole=true` | Stricter. It followed `next`, and so passed when the option did nothing |
| The drill's `jwks` | While the issuer is down, it demands the warning of `status`, where it demanded none | Yes. It still demands that no transaction fails, and that all is well afterwards |

## Seen to fail

With the code broken by hand, these failed: the tests of a missing id, of a resent creation of a share, of consumers, of `--all`, of exit status 3, of a token's expiry, of a page that is cut, and those of the issuer and the audience in `ChartTest` and `ServerConfigTest`. Nobody has yet seen the silent provider's test fail, or the cut-off gateway's, or `onlyTheDirectoryLetsASubjectBackIn`.
