package dev.hawser.server;

import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.peers.Courier;
import dev.hawser.server.peers.Progress;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToServer;
import dev.hawser.server.placement.Control;
import java.util.Map;

/**
 * Notices a group that has started from old disks, however long ago. Leaders announce how far they have committed, and every server
 * remembers that. It takes the word of another leader only once that one has said that it lacks nothing. A leader that does lack
 * something stops its group, unless an operator has accepted the loss. It runs on the control loop.
 */
final class SeenCommits {
    private final Control control;
    private final Courier courier;
    private final Map<Integer, Progress> byGroup;

    /** Takes the map that {@link Witnesses} saves. */
    SeenCommits(Control control, Courier courier, Map<Integer, Progress> byGroup) {
        this.control = control;
        this.courier = courier;
        this.byGroup = byGroup;
    }

    void onLeading(int leader, ToServer.Leading leading) {
        Directory directory = control.copy().latest();
        int group = leading.group();
        if (directory == null || group > directory.layout().groupCount()) {
            return;
        }
        var announced = new Progress(leading.term(), new Bookmark(group, leading.era(), leading.index()));
        Progress seen = byGroup.get(group);
        if (seen == null
                || (seen.term() == announced.term() && announced.bookmark().covers(seen.bookmark()))) {
            byGroup.put(group, announced);
        } else if (seen.term() != announced.term() || !seen.bookmark().covers(announced.bookmark())) {
            courier.send(
                    new Mailbox(leader, Mailbox.Kind.GROUP, group),
                    new ToGroup.AskKept(seen, directory.history().bookmark()));
        }
    }

    void onKept(ToServer.Kept kept) {
        byGroup.replace(kept.asked().bookmark().group(), kept.asked(), kept.present());
    }

    /** In another history of the directory, a group's number may stand for another group. */
    void forget() {
        byGroup.clear();
    }
}
