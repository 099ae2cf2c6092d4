package dev.hawser.bench.driver;

import dev.hawser.bench.plan.Access;
import dev.hawser.bench.plan.Plan;
import java.util.List;

/**
 * What one driver is to run.
 *
 * @param idle whether its processes only follow their shares, as they are going to be paused
 */
public record Assignment(Plan plan, Access access, long seed, List<Integer> processes, boolean idle) {}
