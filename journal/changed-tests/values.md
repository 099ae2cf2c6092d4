# Changed tests of stored values

| Test | Change | Why it is as strict |
|---|---|---|
| `SealedRecordsTest.aRecordThatIsSentBackLosesNothingEvenUnderAnotherName` | Its second half demanded that unknown fields may go to a record of another name. `butUnderAnotherNameItKeepsNoUnknownField` demands the opposite | That half asserted [a bug](../bugs/a-spread-moves-an-unknown-field-to-another-member.md) |
| `LongFractionTest.aFractionKeepsTheDigitsThatNoFloatHas` | It was expected to fail, and demanded a decimal. Its successor demands a refusal, and passes | A decimal [makes a `double` unreadable](../bugs/an-http-fraction-makes-a-double-field-unreadable.md), so the test contradicted its neighbour |
| `LongFractionTest.aQuotientOfDecimalsIsAFloatHoweverManyDigitsItHas` | Of the same 3,000 quotients, those that are no print of a float must be refused, and must pass as `$float` | It still allows no decimal, and says of each number what must happen |
