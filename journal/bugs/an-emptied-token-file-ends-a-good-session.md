# A token file that is being rewritten ends a session whose token is still good

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the clients and connectors.

**How it showed.** A job renewed a Spring service's token with `issuer > file`, so the file was empty while the issuer ran. The service sent an empty token, was dismissed, and refused a quarter of its saves.

**Cause.** `Tokens` kept the last token only if the supplier gave null or threw.

**Fix.** It also keeps it for a blank one. That covers Spring, the commands and any Java program that reads a file. TypeScript is unchanged on purpose: a page may well give an empty token when its user logs out, and its session should then end.

**Test.** `TokenSupplierTest`, which failed without the fix.
