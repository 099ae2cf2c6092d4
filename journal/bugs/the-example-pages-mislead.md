# The two example pages mislead in small ways

Reports: K40, K41. Harm: broken promise. State: fixed.

**Found by** trying them in a browser, as a new user would.

| Page | How it showed | Cause and fix |
|---|---|---|
| React | The death of server 1 took it down | It had one address. It now has all three |
| React | It said "unknown" for good, with the truck in the list | It now resolves the id |
| React | A double click let two trucks in | The next truck had moved under the pointer. A second click is now ignored |
| Console | One that was opened in an outage stayed on its error | It now tries again every two seconds |
| Console | The number that the map prints was "not in the port" | The index has whole numbers. Digits alone are now sought on the map |
| Console | It said "Live" at an age of 24 s | A session is connected before its first frame. It now says "Catching up" |
| Console | Servers were green while all were dead | It kept the last status. It now shows none while it gets none |
| Console | It ignored the drag of a pending container | The caption now says why |

**Test.** `page.test.ts` of the React example, and `console.test.ts` and `banner.test.ts` of the console, have a check for each row.
