package dev.hawser.audit.record;

import java.util.List;

/**
 * One call on a collection.
 *
 * @param share the share's number in the port
 * @param key the key, counter or list element; for a scan, its first slot, end and limit
 * @param text what was read or written, or empty for nothing. A box is {@code container@stamp}.
 */
public record Step(Verb verb, int share, String key, String text) {
    public static final int SHARES = 6;
    public static final int SLOTS = 10;
    public static final int CONTAINERS = 36;
    public static final String HEADER = "header";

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
            case GET, SCAN, COUNT, QUEUE, ORDER -> false;
            case POLL -> !text.isEmpty();
            default -> true;
        };
    }

    /** Splits the text of a scan, queue or list. */
    public static List<String> items(String text) {
        return text.isEmpty() ? List.of() : List.of(text.split(",", -1));
    }
}
