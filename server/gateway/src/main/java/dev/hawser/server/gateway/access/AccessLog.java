package dev.hawser.server.gateway.access;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.meters.Meters;
import dev.hawser.server.meters.Meters.Access;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.event.Level;

/**
 * Counts refused logins, forbidden requests and admin commands, and logs them at a bounded rate, so that a stranger
 * cannot fill the disk. Each kind has an allowance of its own, so a flood of one hides none of the others. Any thread
 * may call it.
 */
public final class AccessLog {
    private static final int LINES_PER_MINUTE = 60;
    private static final long MINUTE_MICROS = Micros.ofSeconds(60);
    private static final int MAX_QUOTED_CHARS = 300;

    private final Logger log;
    private final Meters meters;
    private final LongSupplier nowMicros;
    private final Map<Access, Minute> minutes = new EnumMap<>(Access.class);

    private static final class Minute {
        final long startMicros;
        long events;

        Minute(long startMicros) {
            this.startMicros = startMicros;
        }
    }

    public AccessLog(Logger log, Meters meters, LongSupplier nowMicros) {
        this.log = log;
        this.meters = meters;
        this.nowMicros = nowMicros;
    }

    /**
     * Notes a problem that a process is told of, if it is about who the process is or what it may do.
     *
     * @param identity null if no token has been accepted
     */
    public void onRefused(@Nullable Identity identity, String address, Problem problem) {
        if (problem.code() == Problem.Code.UNAUTHENTICATED && admit(Access.REFUSED_LOGIN)) {
            log.warn("Refused a login by {}: {}", who(identity, address), harmless(problem.text()));
        } else if (problem.code() == Problem.Code.FORBIDDEN && admit(Access.FORBIDDEN_REQUEST)) {
            log.warn("Forbade a request by {}: {}", who(identity, address), harmless(problem.text()));
        }
    }

    /** Notes a command that is about to be tried. */
    public void onAdminCommand(Identity identity, String address, String command, String arguments) {
        boolean isStatus = command.equals("status") || command.equals("top");
        if (admit(isStatus ? Access.STATUS_COMMAND : Access.ADMIN_COMMAND)) {
            log.atLevel(isStatus ? Level.DEBUG : Level.INFO)
                    .log("Admin command by {}: {} {}", who(identity, address), harmless(command), harmless(arguments));
        }
    }

    /** Notes a deletion that is about to be tried. Applications may make thousands, which must not hide operators' commands. */
    public void onDeletion(Identity identity, String address, String share) {
        if (admit(Access.DELETED_SHARE)) {
            log.info("Deletion of a share by {}: {}", who(identity, address), harmless(share));
        }
    }

    /** Counts an event, and tells whether to log it. */
    private boolean admit(Access access) {
        meters.count(access);
        long ordinal = countInMinute(access);
        if (ordinal == LINES_PER_MINUTE + 1 && access != Access.STATUS_COMMAND) {
            log.warn("For the rest of this minute, events of the kind {} are counted but not logged", access);
        }
        return ordinal <= LINES_PER_MINUTE;
    }

    private synchronized long countInMinute(Access access) {
        long now = nowMicros.getAsLong();
        Minute minute = minutes.get(access);
        if (minute == null || now - minute.startMicros >= MINUTE_MICROS) {
            minute = new Minute(now);
            minutes.put(access, minute);
        }
        return ++minute.events;
    }

    private static String who(@Nullable Identity identity, String address) {
        return (identity == null ? "somebody" : "'" + harmless(identity.name()) + "'") + " at " + address;
    }

    /** The text comes from outside, and must not pass for further lines of the log. */
    private static String harmless(String text) {
        String cut = text.length() > MAX_QUOTED_CHARS ? text.substring(0, MAX_QUOTED_CHARS) + "..." : text;
        return cut.replaceAll("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]", "?");
    }
}
