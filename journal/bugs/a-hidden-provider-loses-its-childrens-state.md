# A hidden provider loses its children's state

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of outside tools.

**How it showed.** React's `Activity` hid a `HawserProvider` and showed it again, and all state below it had gone.

**Cause.** Hiding ends effects. The provider then closed its connection and rendered its fallback, which unmounted its children. `useShare` did the same to the components that render only with a share.

**Fix.** Both stay open while they are hidden. An insertion effect, which only a real unmount ends, closes them. A presence still ends when it is hidden.

**Cost.** A hidden part of a page goes on receiving its shares' commits.

**Test.** "A provider that an Activity hides" in the React example's `page.test.ts`.
