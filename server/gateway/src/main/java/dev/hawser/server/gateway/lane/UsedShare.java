package dev.hawser.server.gateway.lane;

import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.directory.ShareEntry;

/** A share that a session's attempts and turns may name, with the session's right to it. */
public interface UsedShare {
    ShareEntry entry();

    boolean writable();

    default int id() {
        return entry().id();
    }

    /** Returns the group that the share is in, as far as this lane knows. */
    default int group() {
        return entry().group();
    }

    /** Tells whether a process that takes the share to be in the group may be right. */
    default boolean mayBeIn(int named) {
        return named == group();
    }

    /** Returns what tells the process of that group. */
    default ToProcess.Moved placement() {
        return new ToProcess.Moved(id(), group());
    }

    /** One that the session does not hold, as this server's directory has it. */
    record Remote(ShareEntry entry, boolean writable) implements UsedShare {
        /** The directory is the last to hear that a move has ended. */
        @Override
        public boolean mayBeIn(int named) {
            return named == entry.group() || named == entry.movingTo();
        }
    }
}
