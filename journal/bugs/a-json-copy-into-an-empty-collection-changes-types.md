# A copy by JSON into an empty collection turns an instant into text

Reports: none. Harm: lost data. State: fixed.

**Found by** a review of the hazards that the manual called limits.

**How it showed.** A TypeScript program read a record, copied it through JSON, and put the copy into an empty collection in a later transaction. Its instant was stored as a string, which Java could not read.

**Cause.** Without a shape, the only evidence of a type was a stored value that the transaction had met, and there was none.

**Fix.** Writing a record [needs a shape](../decisions/typescript/shapes-and-two-rules-in-typescript.md), and each value is checked against that. An `update` needs one too, so it cannot store a string in a field that holds numbers. A value that is no record still needs none, and is compared with the entry that it replaces, or the first of its collection.

That left a lone instant, whose text was stored in an empty collection without a shape. Now text that spells an instant or a duration is refused there, unless the collection shows text in that place, and the error names the shape to declare. Demanding a shape for all text would have broken most programs. For the same reason, text that spells a UUID or a number is taken as the text that it is, as programs mostly mean that.

**Test.** "A copy by JSON cannot turn an instant into text" and "no write stores what its shape could not read" in `shapes.test.ts`, and "the text of … needs a shape" in `stored-forms.test.ts`.
