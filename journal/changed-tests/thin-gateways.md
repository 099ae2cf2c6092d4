# Tests changed for thin gateways

| Test | Why | What replaces it |
|---|---|---|
| The client's `TailTest.keysThatWereChosenToFillTheLargerIndexKeepItFromGrowing` | The index no longer probes for a free slot, so it cannot fill up, and a tail can always grow | `keysThatAllBelongToOneSlotAreFoundWhileTheTailGrows`, with the worst keys for the new index |
