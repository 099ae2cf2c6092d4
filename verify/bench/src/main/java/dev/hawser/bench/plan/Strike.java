package dev.hawser.bench.plan;

/** When a fault that works across machines holds its servers. Each machine works this out for itself. */
public record Strike(long fromNanos, long untilNanos) {
    private static final double SLOW_FROM = 0.1;
    private static final double SLOW_UNTIL = 0.8;
    private static final double OUTAGE_FROM = 0.2;
    private static final double OUTAGE_AT_MOST_UNTIL = 0.7;
    private static final double ADDED_AT = 0.1;
    private static final long LOST_NANOS = 20 * Timetable.SECOND_NANOS;
    private static final long DOWN_NANOS = 3 * Timetable.SECOND_NANOS;

    public static Strike of(Plan.Fault fault, Timetable timetable) {
        return switch (fault) {
            case SLOW_SERVER -> new Strike(timetable.at(SLOW_FROM), timetable.at(SLOW_UNTIL));
            case LOSE_GROUP -> outage(timetable, LOST_NANOS);
            case RESTART_ALL -> outage(timetable, DOWN_NANOS);
            case ADD_STORES -> new Strike(timetable.at(ADDED_AT), timetable.endNanos());
            default -> throw new IllegalArgumentException(fault + " is timed by the part that causes it");
        };
    }

    private static Strike outage(Timetable timetable, long lengthNanos) {
        long fromNanos = timetable.at(OUTAGE_FROM);
        return new Strike(fromNanos, Math.min(fromNanos + lengthNanos, timetable.at(OUTAGE_AT_MOST_UNTIL)));
    }
}
