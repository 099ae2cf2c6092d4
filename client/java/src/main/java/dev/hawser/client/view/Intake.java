package dev.hawser.client.view;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.client.connection.Connection;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.wire.Section;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes one stream of frames for {@link Views} out of the main session's and the shortcuts'. Every gateway sends the same
 * entries for the same times, so whichever session is first advances the view, and the other's copy is trimmed off.
 */
public final class Intake {
    /** So many ids leave a hello room for any usual token. */
    private static final int MAX_SHORTCUT_SHARES = 2_048;

    private final Views views;
    private final Connection connection;

    /** The main session's next frame starts here or later, and never beyond the received view. */
    private long mainView;

    private long toldView;
    private boolean inMainFrame;

    public Intake(Views views, Connection connection) {
        this.views = views;
        this.connection = connection;
    }

    /** Returns the view that the frames of all sessions have reached. */
    public long received() {
        return views.receivedTime();
    }

    /** Tells whether a frame of the main session is staged in part. A shortcut's frame must wait for its end. */
    public boolean isInMainFrame() {
        return inMainFrame;
    }

    /** Returns what starts a shortcut, or null if the open shares are not all at the received view, or are too many. */
    public ToGateway.@Nullable Hello shortcutHello(long cluster, String token) {
        List<Integer> shares = views.idsIfAllAreCurrent();
        return shares.isEmpty() || shares.size() > MAX_SHORTCUT_SHARES
                ? null
                : new ToGateway.Hello(
                        ToGateway.VERSION, cluster, token, received(), shares, ToGateway.Hello.Role.SHORTCUT);
    }

    /** Tells the main session of the received view, if a shortcut has taken that ahead of it. */
    public void tellMainSession() {
        if (isAhead() && received() > toldView) {
            toldView = received();
            connection.send(new ToGateway.Have(toldView));
        }
    }

    /** The shortcuts end with the session, so the next one starts exactly at the received view. */
    public void onSessionLost() {
        mainView = received();
        inMainFrame = false;
        views.onSessionLost();
    }

    /** Before the open was sent, the shortcuts were closed and the session was told the view. So it has caught up. */
    public void onOpened() {
        mainView = received();
        inMainFrame = true;
    }

    public void onMainSection(Section section) {
        inMainFrame = true;
        if (!isAhead()) {
            views.onSection(section);
        } else if (section.kind() == Section.Kind.ENTRIES) {
            stageWhatIsNew(section);
        } else {
            // A catch-up has no times to trim by. It is rare, and a new session starts from the right view.
            connection.reconnect("its frames have fallen far behind a shortcut's");
        }
    }

    /** What a frame says of its probe holds for any later view too. */
    public void onMainFrameEnd(ToProcess.FrameEnd end) {
        invariant(end.view() >= mainView, "the view goes back from %d to %d", mainView, end.view());
        mainView = end.view();
        inMainFrame = false;
        views.onFrameEnd(isAhead() ? new ToProcess.FrameEnd(received(), end.probe()) : end);
    }

    /** Takes a whole frame of entries that covers every open share, and starts no later than the received view. */
    public void onShortcutFrame(List<Section> sections, long view) {
        invariant(!inMainFrame, "a shortcut's frame to %d comes in the middle of another", view);
        if (view > received()) {
            sections.forEach(this::stageWhatIsNew);
            views.onFrameEnd(new ToProcess.FrameEnd(view, 0));
        }
    }

    private boolean isAhead() {
        return received() > mainView;
    }

    private void stageWhatIsNew(Section section) {
        Slice entries = section.data();
        for (ByteReader in = entries.reader(); in.hasMore(); ) {
            int start = in.position();
            if (LogEntry.read(in).time() > received()) {
                var rest = new Slice(entries.array(), start, entries.offset() + entries.length() - start);
                views.onSection(new Section(section.share(), Section.Kind.ENTRIES, rest));
                return;
            }
        }
    }
}
