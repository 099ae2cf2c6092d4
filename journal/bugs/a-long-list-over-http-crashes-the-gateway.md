# Reading a long list over HTTP crashes the gateway

Reports: none. Harm: crash. State: fixed.

**Found by** a developer, who sent each request at the largest size that the limits allow.

**How it showed.** One request for a list of 7 MB made a server of 256 MB run out of memory. Its values had characters that JSON must escape.

**Cause.** A request was charged for the stored size of its entries. Their text can be many times that, since each entry repeats its share and collection, and it was in the heap five times over before it was sent. Lookups, pages and the list of shares were built in the same way.

**Fix.** An answer keeps its entries as they are stored, and `Reply` makes the text in pieces, as fast as the caller reads. The entries keep their claim meanwhile. Once the caller has kept it waiting for 2 s, they count as unread instead, so a caller that never reads gives way as before.

**Cost.** A text of over 512 KB is made twice, as the first pass gives its length. The bytes on the wire have not changed.

**Test.** `EveryRequestInACrowdTest.aListWhoseTextIsLongIsReadOverHttp` fails without the fix.
