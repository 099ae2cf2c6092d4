# Tests of the operator's tools that were changed

| Test | Change | Reason |
|---|---|---|
| `CsvTest`, the cases with `12.50` and `1.10` | They expect decimals, and not a float or text | A decimal keeps the digits and is a number |
| `CsvTest`, the case `key,kg~a,24.500` | It expects text and a line that names the option, and not a refusal | An ordinary table must import with no options |
| `CsvTest`, the seeded tables | A doubt may be named by that line too. The scale is now checked as well as the value | The same |
