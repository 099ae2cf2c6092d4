# `import --overwrite` never finishes if it swaps two values of a unique index

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** Each of three runs ended with a duplicate, though the file had none.

**Cause.** The two entries were in different transactions, and each alone made a duplicate.

**Fix.** What a unique index refuses is set aside, and written in one commit at the end. If that is over 1 MB, each entry is first tried alone.

**Cost.** A true duplicate is reported only at the end. The entries that change places must fit into one commit.

**Since.** The fix has given way to [closed shares and single commits](../decisions/cli/closed-shares.md).

**Test.** `BulkCopiesTest.anImportSwapsTheValuesOfAUniqueIndex`.
