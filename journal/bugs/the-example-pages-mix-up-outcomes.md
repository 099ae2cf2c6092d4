# The example pages mix up the outcomes of their calls

Reports: a tester. Harm: wrong answer. State: fixed.

**Found by** trying both pages in Chromium, beside frozen and killed servers.

| Page | How it showed | Cause and fix |
|---|---|---|
| React | It said "Nothing was saved" of a truck that was, and wiped the warning of one that was not | All calls shared one text. Each now has a notice that names its truck, from its start, and a failure's stays |
| React | It went blank for good if its share could not be opened | It had no error boundary |
| React | A double click showed a programmer's error, and a plate of spaces passed | The field is now a labelled form, which is trimmed and cleared |
| React | Its README gave one address | It now names three |
| Console | "Do next" said "unknown" for good | It now resolves the id |
| Console | After 10 s an unresolved move was drawn in its old slot, with no mark | The client takes it off the view at its deadline. The container and its destination now stay marked, and leaving the page asks first |
| Console | A move was logged as "committed before the link broke", though it committed after a thaw | The page cannot know when, and no longer says |
| Console | After a restart of the demo, a tab stayed cut off | The gateways had other addresses. The page now notices, and says to load it again |

The manual taught the React page's code, and has changed with it.

**Test.** `page.test.ts` of the React example, and `console.test.ts`.
