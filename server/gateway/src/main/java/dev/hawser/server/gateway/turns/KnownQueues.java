package dev.hawser.server.gateway.turns;

import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.peers.ToLane;
import java.util.HashMap;
import java.util.Map;

/** The leaders' latest news of the keys that have queues. A process gets them with a grant or a denial, so they cost no packet. */
final class KnownQueues {
    /** A leader renews them more often, while anybody loses or asks there. */
    private static final int KEPT_TICKS = 4;

    private record News(ToProcess.Queues message, long number, long lapsesAtTick) {}

    private final Map<Integer, News> byShare = new HashMap<>();
    private long count;
    private long ticks;

    void take(ToLane.Queues news) {
        byShare.put(
                news.share(), new News(new ToProcess.Queues(news.share(), news.keys()), ++count, ticks + KEPT_TICKS));
    }

    void tell(TurnTaker taker, int share) {
        News news = byShare.isEmpty() ? null : byShare.get(share);
        if (news != null && news.number != taker.lastQueueNews && taker.caller.share(share) != null) {
            taker.lastQueueNews = news.number;
            taker.caller.tellOfQueues(news.message);
        }
    }

    void tick() {
        ticks++;
        byShare.values().removeIf(news -> news.lapsesAtTick <= ticks);
    }
}
