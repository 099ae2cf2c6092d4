package dev.hawser.server.gateway.lane;

import dev.hawser.kernel.runtime.Timer;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.kernel.wire.NextWrite;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.gateway.access.Identity;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A session, as seen by the parts that carry out its requests. */
public interface Caller {
    Identity identity();

    /** Returns the share if the session has it open, or if the directory has it and the session may read it. */
    @Nullable
    UsedShare share(int id);

    /** Returns how far the process may have seen the group's history. */
    List<Bookmark> bookmarksIn(int group);

    /** Tells whether the process's snapshot of a share that has moved may hold something that its former group has lost. */
    boolean isInDoubt(UsedShare share, long snapshot);

    /** Sends the message with whatever else this pass of the loop has for the process. A closed session drops it. */
    void send(ToProcess message);

    /** Has a hint go out with the grant that follows it. */
    void hint(ToProcess.HotKey hint, boolean isLedHere);

    /** Passes on news of queues, if the process can read them. */
    void tellOfQueues(ToProcess.Queues news);

    /** Has the session's groups close the time of a commit that is about to be confirmed. The time must be a server's. */
    void expectCommitAt(long time);

    /** Tells of a commit, and sends a frame that holds it as soon as there can be one. The time must be a server's. */
    void confirm(ToProcess.Committed commit);

    /** Sends a frame with all that the hub has, if one can leave at once. */
    void sendFreshView();

    /** Hears that a commit which is being confirmed has used a share that the session does not have open. */
    void onCommitInUnopened(ShareEntry share);

    /** Hurries a frame that reaches the time, and runs the task right after it, or within this call if it has been sent. */
    Timer afterFrame(long time, Runnable task);

    /** Runs the task once a frame could reach the time, and never within this call. */
    Timer afterClosed(long time, Runnable task);

    /** Tells whether the group has closed the time, and one of the session's shares in some other group has not. */
    boolean isBehindOnlyOutside(int group, long time);

    /** Passes on that the session's turn is next in line, if the process has a use for that, and tells whether it will answer. */
    boolean onTurnIsNext(@Nullable NextWrite awaited);

    /** Tells of a turn whose frame is held back or cannot be made yet, if the process may get its view sooner from elsewhere. */
    void grantAhead(ToProcess.TurnGrantedAt grant, boolean isFrameHeldBack);

    /** Sends all that the process lacks while the last holder's attempt is replicated, so that the grant need carry little more than that. */
    void onTurnIsNear();

    /** Tells whether it is an operator's, or has had a share that an import or a restore keeps closed. */
    boolean knowsClosedShares();

    boolean isClosed();
}
