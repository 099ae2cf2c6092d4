package dev.hawser.bench.run;

import dev.hawser.Hawser;
import dev.hawser.bench.measure.Figure;
import dev.hawser.bench.measure.Json;
import dev.hawser.bench.measure.Measurements;
import dev.hawser.bench.plan.Timetable;
import dev.hawser.bench.plan.Waits;
import dev.hawser.bench.workload.Workload;
import java.util.Map;

/** Moves a workload's hot share, or else its first, to the next group a third of the way in, and back after another third. */
record HotShareMoves(
        Hawser hawser, Workload workload, Timetable timetable, Measurements measurements, Audience audience) {
    private static final double THERE_AT = 1.0 / 3;
    private static final double BACK_AT = 2.0 / 3;

    /** Every part notes the moments, and one gives the orders. */
    void cause(boolean orders) {
        measurements.note(Figure.FAULT_START_SECONDS, timetable.secondsAt(timetable.at(THERE_AT)));
        measurements.note(Figure.RECOVERY_FROM_SECONDS, timetable.secondsAt(timetable.at(THERE_AT)));
        measurements.note(Figure.FAULT_END_SECONDS, timetable.secondsAt(timetable.at(BACK_AT)));
        if (orders) {
            Placement placement = Placement.of(hawser, workload);
            int groups = placement.replicas().size() - 1;
            moveAt(THERE_AT, placement.hotGroup() % groups + 1);
            moveAt(BACK_AT, placement.hotGroup());
        }
    }

    private void moveAt(double fraction, int group) {
        Waits.until(timetable.at(fraction));
        String share = workload.shares().get(workload.hotShare().orElse(0));
        audience.onNews("Moving " + share + " to group " + group);
        hawser.admin("move", Json.write(Map.of("share", share, "group", group)));
    }
}
