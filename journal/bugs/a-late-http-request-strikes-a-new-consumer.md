# A late copy of an HTTP request removes a new consumer, or makes it skip commits

Reports: issue 77. Harm: wrong answer. State: fixed.

**Found by** the tester of HTTP and Python. A thawed gateway served an old removal and an old acknowledgement, after the consumer had been created anew.

**Cause.** Both requests had only the name, and the gateway looked the serial number up when it served them.

**Fix.** From version 12, group 1 remembers when each of the last 1,000 names was given up. It applies a removal by name only if the name was not used before, and an acknowledgement only if its position lies after the earlier removal. Otherwise the answer is 409. A request may give the `serial` that the creation returned, and then means only that consumer. Demanding a serial always would have broken every HTTP consumer.

**Cost.** A script that removes a reused name must give the serial. The log has a new kind of change, and a checkpoint up to 1,000 more entries. Removals from before the switch to version 12 are not remembered. A late creation can still bring a removed consumer or a deleted share back, empty.

**Test.** `over_http.py`, `test_late_requests_spare_a_later_consumer`, and `ConsumersTest` for the checkpoint.
