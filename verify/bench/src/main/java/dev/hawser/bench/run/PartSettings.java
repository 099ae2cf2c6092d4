package dev.hawser.bench.run;

import java.util.List;

/**
 * What is particular to one part of a run.
 *
 * @param index counts from 0
 * @param jvms how many drivers to spread its processes over, or 0 for what suits the machine
 */
public record PartSettings(int index, long seed, int jvms, List<String> jvmOptions) {}
