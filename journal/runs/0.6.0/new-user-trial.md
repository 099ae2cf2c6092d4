# Trying 0.6.0 as a new user, and shortening its manual

All trials were on fresh clones. The machine's load was between 100 and 390 on 32 cores, so no time here says much.

## The trials

| Trial | Result |
|---|---|
| `./hawser demo` | It passed, in 104 s with its build |
| The guide's first command | It printed nothing, and after 22 minutes it had built 7 of 17 modules. It ran Error Prone, compiled the tests and wrote Javadoc, on one thread. Without those it takes 138 s, and about as much processor time. It has not been timed on a quiet machine |
| The guide's two programs, and the Spring service as an executable jar | They work outside the checkout |
| The npm tarball | The first sample and the React entry compile with TypeScript 5.7 in strict mode without `skipLibCheck`, and run |
| The wheel, `top`, quotas, `archive`, `changes --from`, `history --from` and Java's tables | About thirty wrong inputs got a clear message, with two exceptions. [One is fixed](../../bugs/archive-with-a-wrong-id-says-that-it-has-archived.md). Python's `Hawser` raises an `AttributeError` for a list of addresses, against its declared type |
| The chart | It packs, lints and renders with Helm 4.2 |
| The image | Not built, as that needs a registry |

## The drills

These are all runs of `backup` and `site`, from the server's archive. None had a violation.

| Conditions | `backup`, unfinished calls | `site`, unfinished calls |
|---|---|---|
| Four shared cores, load 220 to 300 | 14,453 | 18,080 |
| 22 shared cores, load 280 to 390 | 30,671 | 23,778 |
| The same, at a tenth of the scale | | 0, and it passed |
| Ten cores, with a raised priority | 9,525 | 13,609 |
| The same ten cores, at the usual priority | **0, and it passed** | **0, and it passed** |

While they compile, the three servers take 1.4 cores each. The last two rows ran the same build, minutes apart. The raised priority probably reached only the load and not the servers, which systemd starts in sessions of their own. Other work may also have been on those cores then. Neither was checked.

## The manual

It went from 69,800 words to 61,900, and so misses its goal of 59,000. What went was listings that the examples have, what two pages said, the glossary's second definitions, and descriptions of refusals whose messages say what to do. The page on torture joined that on verification.

What is left is nearly all formats (15,600 words), limits, reasons and steps. We did not move pages out of `docs` to lower the count, as nobody would read less for it.

## Mismatches that stay

- HTTP answers `HEAD` and a wrong method with 404.
- One certificate serves both browsers and peers, and a cluster takes one issuer of tokens.
- The Spring starter takes no SSL bundle, and its example answers `If-Match: *` with 412.
