package dev.hawser.bench.plan;

/** When a fault holds its servers. Each machine works this out for itself. */
public record Strike(long fromNanos, long untilNanos) {
    private static final double SLOW_FROM = 0.1;
    private static final double SLOW_UNTIL = 0.8;
    private static final double OUTAGE_FROM = 0.2;
    private static final double OUTAGE_AT_MOST_UNTIL = 0.7;
    private static final double ADDED_AT = 0.1;
    private static final double LOSS_FROM = 1.0 / 3;
    private static final double RESTARTS_FROM = 0.1;
    private static final double RESTARTS_UNTIL = 0.9;
    private static final long LOST_NANOS = 20 * Timetable.SECOND_NANOS;
    private static final long SPELL_NANOS = 4 * Timetable.SECOND_NANOS;
    private static final long DOWN_NANOS = 3 * Timetable.SECOND_NANOS;

    public static Strike of(Plan.Fault fault, Timetable timetable) {
        return switch (fault) {
            case SLOW_SERVER, STUTTER_LEADER, STUTTER_FOLLOWER, STUTTER_GATEWAY, STUTTER_CLIENTS ->
                new Strike(timetable.at(SLOW_FROM), timetable.at(SLOW_UNTIL));
            case FREEZE_SERVER, KILL_SERVER, FREEZE_FOLLOWER, EMPTY_FOLLOWER, FREEZE_GATEWAY ->
                outage(timetable, LOSS_FROM, LOST_NANOS / 2);
            case STUTTER_SPELL -> outage(timetable, LOSS_FROM, SPELL_NANOS);
            case RESTART_SERVERS -> new Strike(timetable.at(RESTARTS_FROM), timetable.at(RESTARTS_UNTIL));
            case LOSE_GROUP -> outage(timetable, OUTAGE_FROM, LOST_NANOS);
            case RESTART_ALL -> outage(timetable, OUTAGE_FROM, DOWN_NANOS);
            case ADD_STORES -> new Strike(timetable.at(ADDED_AT), timetable.endNanos());
            default -> throw new IllegalArgumentException(fault + " is timed by the part that causes it");
        };
    }

    /** Returns when to ask the cluster whom to strike. It moves shares and leads by itself, so that is as late as is safe. */
    public long askNanos() {
        return fromNanos - 2 * Timetable.SECOND_NANOS;
    }

    /** Returns when one of so many servers that are struck in turn is due. */
    public long turnNanos(int index, int servers) {
        return fromNanos + (untilNanos - fromNanos) * index / servers;
    }

    private static Strike outage(Timetable timetable, double from, long lengthNanos) {
        long fromNanos = timetable.at(from);
        return new Strike(fromNanos, Math.min(fromNanos + lengthNanos, timetable.at(OUTAGE_AT_MOST_UNTIL)));
    }
}
