# A large `import --overwrite` with a few swaps under a unique index fails on every run

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the fixes to the operator's tools.

**How it showed.** A file of 40,000 entries, of which 100 pairs swapped their values, was refused as having a duplicate.

**Cause.** [The first fix](an-import-cannot-swap-unique-values.md) set aside a whole transaction for one swapped entry, and gave up when those were more than a commit holds.

**Fix.** At that size, each entry that was set aside is tried alone. Only those that are refused alone count towards the limit.

**Cost.** Such an import takes one transaction for each entry that was set aside.

**Since.** The fix has given way to [closed shares and single commits](../decisions/cli/closed-shares.md).

**Test.** `BulkCopiesTest.anImportSwapsTheValuesOfAUniqueIndex`. An import that no commit holds is now refused, and with `--in-steps` a swap must lie within one step.
