package dev.hawser.server.gateway.lane;

import dev.hawser.kernel.runtime.Timer;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.gateway.access.Identity;
import org.jspecify.annotations.Nullable;

/** A session, as seen by the parts that carry out its requests. */
public interface Caller {
    Identity identity();

    /** Returns the share if the session has it open. */
    @Nullable
    OpenShare share(int id);

    /** Sends the message with whatever else this turn of the loop has for the process. A closed session drops it. */
    void send(ToProcess message);

    /** Sends a frame that reaches the time as soon as there can be one. The time must be a server's. */
    void hurry(long time);

    /** Like {@link #hurry}, and runs the task right after that frame, or within this call if it has been sent. */
    Timer afterFrame(long time, Runnable task);

    boolean isClosed();
}
