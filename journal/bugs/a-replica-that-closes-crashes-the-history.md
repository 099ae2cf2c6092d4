# A replica that closes during the history's tick crashes its server

Reports: none. Harm: crash. State: fixed.

**Found by** `ChangingMachinesTest.statusNamesWhatIsMissingAndSaysToRecover`, once, on an overloaded machine.

**How it showed.** A server failed with a `NoSuchElementException` in `HistoryService.tick`.

**Cause.** The tick copied a concurrent sorted map into a `TreeMap`, which counts the entries of a sorted map first, and then takes that many. A replica that closed on another thread in between took its entry away.

**Fix.** The copy is a `HashMap`, which only iterates. The servers' other concurrent sorted maps and sets are not copied in that way.

**Cost.** None.

**Test.** None forces the race, which lies between two calls inside the JDK's constructor.
