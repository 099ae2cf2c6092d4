package dev.hawser.server;

import dev.hawser.kernel.wire.Versions;
import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.Member;
import dev.hawser.server.directory.Orders;
import dev.hawser.server.directory.Releases;
import dev.hawser.server.directory.ServerEntry;
import dev.hawser.server.placement.Control;
import dev.hawser.server.placement.SingleFlight;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps this server's own entry in the directory true, and the mesh told of everyone else's. It runs on the control loop. */
final class Membership {
    private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

    private final Member self;
    private final World world;
    private final Control control;
    private final SingleFlight registering = new SingleFlight();
    private @Nullable Layout announced;

    Membership(Member self, World world, Control control) {
        this.self = self;
        this.world = world;
        this.control = control;
    }

    /** Takes each new version of the directory. */
    void learn(Directory directory) {
        if (directory.releases().version() > world.versions().newest()) {
            world.halt(
                    "The cluster has switched to version %d, and server %d speaks %s. Install the other servers' release"
                            .formatted(directory.releases().version(), self.id(), world.versions()));
        }
        if (world.versions().hasLeft(directory.releases().version()) && !world.keepToOwnRelease()) {
            world.halt(whyTooOld(directory, self.id(), world.versions()));
        }
        Layout before = announced;
        Layout layout = directory.layout();
        announced = layout;
        if (before == null) {
            world.joinCluster(directory.cluster());
            LOG.info("Server {} belongs to cluster {}", self.id(), Directory.nameOf(directory.cluster()));
        }
        for (ServerEntry server : layout.members()) {
            if (server.id() != self.id() && (before == null || !before.servers().contains(server))) {
                world.locate(server.id(), server.member().address());
            }
        }
        // It follows the addresses, so that no twin is judged by an old one under this version.
        world.noteDirectory(directory.history().risingVersion());
        if (layout.isRemoved(self.id()) && (before == null || !before.isRemoved(self.id()))) {
            LOG.warn(
                    "Server {} has been removed from the cluster. To use this machine again, give it a new id and an empty data folder",
                    self.id());
        }
    }

    static String whyTooOld(Directory directory, int server, Versions spoken) {
        return ("The cluster still speaks version %d and has servers of an earlier release, and server %d speaks %s. Its data folder is"
                        + " as it was. First give all servers the release before this one, until 'hawser status' names none that awaits"
                        + " it. Or stop all servers, and start them all on this release. See 'Upgrading' in docs/operations.md")
                .formatted(directory.releases().version(), server, spoken);
    }

    /** Registers this server if it is new, or its address, roles, zone or release have changed. */
    void keepRegistered() {
        Directory directory = control.copy().latest();
        if (directory == null || directory.layout().isRemoved(self.id())) {
            return;
        }
        ServerEntry entry = directory.layout().server(self.id());
        var word = new Releases.Declaration(self.id(), world.versions().newest());
        if (entry == null || !entry.member().equals(self)) {
            order(new Command.Register(self));
        } else if (!directory.releases().with(word, directory.layout()).equals(directory.releases())) {
            // This also holds once the last server of the old release has been removed.
            order(new Command.Declare(word));
        }
    }

    private void order(Command command) {
        registering.run(answer -> control.client().order(Orders.aboutServer(self.id()), command, answer));
    }

    boolean isMember() {
        Layout layout = announced;
        return layout != null && layout.server(self.id()) != null && !isRemoved();
    }

    boolean isRemoved() {
        return announced != null && announced.isRemoved(self.id());
    }
}
