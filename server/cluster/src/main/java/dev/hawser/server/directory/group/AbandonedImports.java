package dev.hawser.server.directory.group;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Shares;
import dev.hawser.server.directory.copy.DirectoryCopy;
import java.time.Duration;

/**
 * Discards the closed shares of an import that has been given up, as the feeds, lookups and exports that cover them would wait for ever.
 * Nothing is lost, since no application has used them, and the import's file has all that they hold. It runs on the control loop.
 *
 * <p>The directory's leader counts the time since the import's last {@linkplain SignsOfLife sign of life}, and its order fails if another has
 * come between. So no clock is compared with another.
 */
public final class AbandonedImports {
    /** It is longer than the command waits out an outage, and shorter than the history lasts at full load. */
    public static final long PATIENCE_MICROS = Micros.of(Duration.ofMinutes(5));

    /** How often a gateway says that an import is alive. */
    public static final long RENEWAL_MICROS = PATIENCE_MICROS / 10;

    private final Loop loop;
    private final DirectoryCopy copy;
    private final DirectoryClient client;
    private final SignsOfLife signs = new SignsOfLife();

    public AbandonedImports(Loop loop, DirectoryCopy copy, DirectoryClient client) {
        this.loop = loop;
        this.copy = copy;
        this.client = client;
    }

    /** No import can show a sign while the directory has no leader, so only a leader's time counts. */
    public void tick(boolean leads) {
        Directory directory = copy.latest();
        if (!leads || directory == null || directory.releases().version() < Shares.FIRST_VERSION_WITH_DISCARDS) {
            signs.forget();
            return;
        }
        // If an order fails, as while the cluster is read-only, it is given again later.
        signs.findSilent(directory.shares(), ShareEntry::mayLapse, loop.nowMicros())
                .forEach((filler, revision) -> client.submit(
                        new Command.LapseFilling(filler, revision), Answer.of(next -> {}, problem -> {})));
    }
}
