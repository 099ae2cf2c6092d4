package dev.hawser.server.gateway.commits;

import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One session's links of chains that have not left the gateway. A leader denies a link that comes before one that it {@linkplain
 * Guard.Follows names}, and with it all behind. So a link starts on its way only once those have left, whatever has held them back.
 */
final class UnsentLinks {
    private final Loop loop;
    private final Map<Guard.Follows, Link> byName = new HashMap<>();
    private final Map<InFlight, Link> byFlight = new HashMap<>();
    private final Deque<Link> due = new ArrayDeque<>();

    UnsentLinks(Loop loop) {
        this.loop = loop;
    }

    /** Runs the task once all that the link names have left, which may be now. It waits only for earlier ones, so never in a circle. */
    void add(InFlight flight, Runnable goOn) {
        var link = new Link(goOn);
        for (Guard.Follows name : flight.parts.links()) {
            Link earlier = byName.get(name);
            if (earlier != null) {
                earlier.followers.add(link);
                link.awaited++;
            }
        }
        byName.put(nameOf(flight), link);
        byFlight.put(flight, link);
        if (link.awaited == 0) {
            goOn.run();
        }
    }

    /** Hears that an attempt has been sent, or has ended. */
    void release(InFlight flight) {
        Link link = flight.isLink() ? byFlight.remove(flight) : null;
        if (link == null) {
            return;
        }
        byName.remove(nameOf(flight), link);
        link.hasLeft = true;
        for (Link follower : link.followers) {
            if (--follower.awaited == 0) {
                due.add(follower);
                if (due.size() == 1) {
                    loop.execute(this::runDue);
                }
            }
        }
    }

    /** Each stays in the queue while it runs, so those that it releases go in this same pass. */
    private void runDue() {
        for (; !due.isEmpty(); due.remove()) {
            if (!due.element().hasLeft) {
                due.element().goOn.run();
            }
        }
    }

    private static Guard.Follows nameOf(InFlight flight) {
        return new Guard.Follows(flight.id.id(), flight.id.number());
    }

    private static final class Link {
        final Runnable goOn;
        final List<Link> followers = new ArrayList<>();
        int awaited;
        boolean hasLeft;

        Link(Runnable goOn) {
            this.goOn = goOn;
        }
    }
}
