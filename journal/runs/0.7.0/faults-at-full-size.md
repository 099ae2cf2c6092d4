# Faults at full size

The machines are those of [the port's runs](real-machines.md), with five stores in place of three.

## The questions

1. Does the full port lose anything, or stay down, if five replicas lose power, disks and paths in the middle of a storm? One machine holds only a quarter of the port, and cannot drop what was not synced.
2. Which of the five ways to shorten an attempt brings the entries' p99 under 100 ms? The last trial met bad hosts, and one machine's packets cost too little to tell.
3. Why did one view in fifty stand still for 4 s after a slow spell? This time every JVM logs its collections.
