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
import java.util.Map;
import java.util.TreeMap;

/**
 * Discards the closed shares of an import that has been given up, as the feeds, lookups and exports that cover them would wait for ever.
 * Nothing is lost, since no application has used them, and the import's file has all that they hold. It runs on the control loop.
 *
 * <p>While an import has a session, its gateway keeps giving one of its shares a new revision. The directory's leader counts the time since
 * it last saw that, and its order fails if another has come between. So no clock is compared with another.
 */
public final class AbandonedImports {
    /** It is longer than the command waits out an outage, and shorter than the history lasts at full load. */
    public static final long PATIENCE_MICROS = Micros.of(Duration.ofMinutes(5));

    /** How often a gateway says that an import is alive. */
    public static final long RENEWAL_MICROS = PATIENCE_MICROS / 10;

    private record Sign(long revision, long seenAtMicros) {}

    private final Loop loop;
    private final DirectoryCopy copy;
    private final DirectoryClient client;

    /** By filler, the last signs of life since this server has led. */
    private final Map<Long, Sign> signs = new TreeMap<>();

    private long seenRevision;

    public AbandonedImports(Loop loop, DirectoryCopy copy, DirectoryClient client) {
        this.loop = loop;
        this.copy = copy;
        this.client = client;
    }

    /** No import can show a sign while the directory has no leader, so only a leader's time counts. */
    public void tick(boolean leads) {
        Directory directory = copy.latest();
        if (!leads || directory == null || directory.releases().version() < Shares.FIRST_VERSION_WITH_DISCARDS) {
            signs.clear();
            seenRevision = 0;
            return;
        }
        Shares shares = directory.shares();
        var now = new Sign(shares.revision(), loop.nowMicros());
        if (shares.revision() != seenRevision) {
            shares.changedSince(seenRevision)
                    .filter(ShareEntry::mayLapse)
                    .forEach(share -> signs.put(share.filler(), now));
            seenRevision = shares.revision();
        }
        new TreeMap<>(signs).forEach((filler, last) -> {
            if (now.seenAtMicros - last.seenAtMicros >= PATIENCE_MICROS) {
                signs.remove(filler);
                if (shares.filledBy(filler).findAny().isPresent()) {
                    // If this fails, as while the cluster is read-only, it is tried again later.
                    signs.put(filler, now);
                    client.submit(
                            new Command.LapseFilling(filler, last.revision), Answer.of(next -> {}, problem -> {}));
                }
            }
        });
    }
}
