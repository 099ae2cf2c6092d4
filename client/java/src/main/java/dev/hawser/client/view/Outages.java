package dev.hawser.client.view;

import dev.hawser.client.connection.Connection;
import dev.hawser.client.view.LiveShare.Standing;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.ToProcess;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a share whose group is lost leaves the view, and when it is opened again. Both follow the gateway's pulses. No promise
 * rests on this class: any share could be set aside at any moment.
 */
public final class Outages {
    private static final Logger LOG = LoggerFactory.getLogger(Outages.class);

    private final Loop loop;
    private final Connection connection;
    private final Views views;
    private final Openings openings;
    private final long graceMicros;
    private long welcomedAtMicros;
    private boolean areAllOutOfReach;

    /**
     * Makes the policy for one connection.
     *
     * @param graceMicros how long a new session keeps all its shares. After an outage of the whole cluster the groups come back one
     *     by one, and a later one's shares should not leave the view for that moment
     */
    public Outages(Loop loop, Connection connection, Views views, Openings openings, long graceMicros) {
        this.loop = loop;
        this.connection = connection;
        this.views = views;
        this.openings = openings;
        this.graceMicros = graceMicros;
    }

    public void onWelcome() {
        welcomedAtMicros = loop.nowMicros();
    }

    /** Hears that a group has answered a transaction. If no open share is in reach, that used one which is not open. */
    public void onServed() {
        if (areAllOutOfReach) {
            views.servesUnopenedShares = true;
        }
    }

    public void onPulse(ToProcess.Pulse pulse) {
        Set<Integer> outOfReach = Set.copyOf(pulse.unavailable());
        areAllOutOfReach = !outOfReach.isEmpty() && views.shares().stream().allMatch(this::isOutOfReach);
        views.servesUnopenedShares &= areAllOutOfReach;
        if (!outOfReach.isEmpty() && loop.nowMicros() - welcomedAtMicros >= graceMicros) {
            setAsideLostShares();
        }
        List<LiveShare> back = views.sharesAside().stream()
                .filter(share -> !share.askedBack && !outOfReach.contains(share.handle.id()))
                .toList();
        if (!back.isEmpty()) {
            LOG.info("{} can be reached again.", namesOf(back));
            openings.askBack(back);
        }
        openings.onPulse();
    }

    /** A process that can reach none of the shares that it uses has nothing to gain, and keeps its whole snapshot. */
    private void setAsideLostShares() {
        // Like a close, this must not cross the answer to a request for other ranges.
        List<LiveShare> lost = views.shares().stream()
                .filter(share -> share.standing == Standing.CURRENT && !share.askedBack && isOutOfReach(share))
                .toList();
        if (!lost.isEmpty() && (openings.isAsking() || views.servesUnopenedShares || !areAllOutOfReach)) {
            LOG.info("{} leave the view until their group can be reached again.", namesOf(lost));
            views.setAside(lost);
        }
    }

    private boolean isOutOfReach(LiveShare share) {
        return connection.isUnavailable(share.handle.id());
    }

    private static List<String> namesOf(List<LiveShare> shares) {
        return shares.stream().map(share -> share.handle.name()).toList();
    }
}
