/** What the simulated processes do: the data of each reference workload, who opens what, and the transactions. */
@NullMarked
package dev.hawser.bench.workload;

import org.jspecify.annotations.NullMarked;
