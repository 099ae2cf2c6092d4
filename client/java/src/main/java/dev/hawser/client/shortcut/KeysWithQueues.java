package dev.hawser.client.shortcut;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyFilter;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.ToProcess;
import java.util.LinkedHashMap;
import java.util.Map;

/** The keys on which turns queue though they are not hot, as leaders have lately said. */
public final class KeysWithQueues {
    private static final int MAX_SHARES = 64;

    private record News(Slice keys, long lapsesAtMicros) {}

    private final Loop loop;
    private final long keptMicros;

    /** The oldest come first. */
    private final Map<Integer, News> byShare = new LinkedHashMap<>();

    KeysWithQueues(Loop loop, long keptMicros) {
        this.loop = loop;
        this.keptMicros = keptMicros;
    }

    public void take(ToProcess.Queues news) {
        if (byShare.remove(news.share()) == null && byShare.size() == MAX_SHARES) {
            byShare.remove(byShare.keySet().iterator().next());
        }
        byShare.put(news.share(), new News(news.keys(), loop.nowMicros() + keptMicros));
    }

    public boolean isEmpty() {
        return byShare.isEmpty();
    }

    public boolean mayHave(int share, Key key) {
        News news =
                byShare.computeIfPresent(share, (same, kept) -> loop.nowMicros() < kept.lapsesAtMicros ? kept : null);
        return news != null && KeyFilter.mayHave(news.keys, key);
    }
}
