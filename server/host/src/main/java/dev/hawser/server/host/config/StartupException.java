package dev.hawser.server.host.config;

import org.jspecify.annotations.Nullable;

/** A server cannot start, for a reason that its operator can mend. The message says how. */
public final class StartupException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean mayPass;

    public StartupException(String message) {
        this(message, null, false);
    }

    public StartupException(String message, Throwable cause) {
        this(message, cause, false);
    }

    private StartupException(String message, @Nullable Throwable cause, boolean mayPass) {
        super(message, cause);
        this.mayPass = mayPass;
    }

    /** Makes one for a name, an address, a disk or a file of keys, any of which may be later than the server when a machine boots. */
    public static StartupException ofSurroundings(String message, Throwable cause) {
        return new StartupException(message, cause, true);
    }

    /** Tells whether a later start may succeed with the same configuration. */
    public boolean mayPass() {
        return mayPass;
    }
}
