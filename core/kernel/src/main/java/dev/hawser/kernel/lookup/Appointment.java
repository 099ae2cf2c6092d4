package dev.hawser.kernel.lookup;

import dev.hawser.kernel.runtime.Micros;

/**
 * A time a little ahead, at which several leaders are to read. They keep no old versions, so their answers about busy objects have a time in
 * common only if each has its question before that time comes.
 */
public final class Appointment {
    /** A gateway takes a time that lies further ahead for the present. */
    public static final long MAX_NOTICE_MICROS = Micros.ofSeconds(2);

    private Appointment() {}

    /** Returns how far ahead the next time must lie, if the last answer was so much later than the time that was asked for. */
    public static long noticeFor(long lateMicros) {
        return Math.max(0, Math.min(lateMicros * 3 / 2, MAX_NOTICE_MICROS * 9 / 10));
    }
}
