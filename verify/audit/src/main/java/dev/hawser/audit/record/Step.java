package dev.hawser.audit.record;

import java.time.Duration;
import java.util.List;

/**
 * One call on a collection.
 *
 * @param share the share's number in the port, or a ship's, which is higher and is never used again
 * @param key the key, counter or list element; for a scan, its first slot, end and limit
 * @param text what was read or written, or empty for nothing. A box is {@code container@stamp}.
 */
public record Step(Verb verb, int share, String key, String text) {
    public static final int SHARES = 6;
    public static final int SLOTS = 10;
    public static final int CONTAINERS = 36;
    public static final String HEADER = "header";

    /** The key that quick, slow and long transactions fight over. Those jobs are recorded under the next three names. */
    public static final String BERTH_PLAN = "berth-plan";

    public static final String QUICK_JOB = "QUICK_PLAN";
    public static final String SLOW_JOB = "SLOW_PLAN";
    public static final String LONG_JOB = "LONG_PLAN";

    /** How long a slow job's body takes. It is three times the longest turn. */
    public static final Duration SLOW_BODY = Duration.ofSeconds(3);

    /** Starts the key that one run of a body leaves to prove itself. Its container is the transaction's id. */
    public static final String RECEIPT = "receipt:";

    /** The counter without bounds, which counts moves. */
    public static final String TALLY = "tally";

    /** All other counters stay from zero to this. */
    public static final int COUNTER_LIMIT = 4;

    public enum Verb {
        GET,
        SCAN,
        COUNT,
        QUEUE,
        ORDER,
        POLL,
        PUT,
        DELETE,
        /** Sets a box's stamp, with a guard on its container. */
        RESTAMP,
        /** Demands the version that went with a box when a form showed it. */
        ONLY_IF,
        /** The library said that this run had already lost. */
        LOST,
        ADD,
        APPEND,
        INSERT_BEFORE,
        MOVE_AFTER,
        REMOVE
    }

    public static String slot(int number) {
        return "s" + number;
    }

    public boolean writes() {
        return switch (verb) {
            case GET, SCAN, COUNT, QUEUE, ORDER, ONLY_IF, LOST -> false;
            case POLL -> !text.isEmpty();
            default -> true;
        };
    }

    /** Splits the text of a scan, queue or list. */
    public static List<String> items(String text) {
        return text.isEmpty() ? List.of() : List.of(text.split(",", -1));
    }
}
