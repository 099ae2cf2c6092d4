package dev.hawser.cli.transfer;

import dev.hawser.AccessDeniedException;
import dev.hawser.Hawser;
import dev.hawser.Share;
import dev.hawser.cli.common.Futures;
import dev.hawser.client.HawserClient;
import dev.hawser.client.raw.RawSnapshot;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.values.Reference;
import dev.hawser.server.directory.Refusal;
import dev.hawser.server.directory.Shares;
import dev.hawser.server.json.TypedJson;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Finds out which share has a name now, and asks only once for each. Any thread may use it. */
public final class Generations {
    private static final long NONE = -1;
    private static final long FORBIDDEN = -2;

    private final HawserClient hawser;
    private final Map<String, Long> byName = new ConcurrentHashMap<>();

    public Generations(Hawser hawser, List<ListedShare> known) {
        this.hawser = (HawserClient) hawser;
        known.forEach(share -> byName.put(share.name(), share.generation()));
    }

    /** Says how an export shows a reference. One to a share that the token may not read keeps its generation. */
    public long toShow(Reference reference) {
        long current = byName.computeIfAbsent(reference.share(), this::ask);
        if (current == FORBIDDEN) {
            return reference.generation();
        }
        return current == reference.generation() ? TypedJson.CURRENT_GENERATION : TypedJson.DELETED_GENERATION;
    }

    /** Creates the share if it is missing, so that a reference to it holds when another file fills it. */
    long ofCreated(String name) {
        long current = ask(name);
        if (current >= 0) {
            return current;
        }
        try (Share share = hawser.create(name)) {
            return ((RawSnapshot) hawser.snapshot()).reader(share.name()).base().generation();
        }
    }

    private long ask(String name) {
        try {
            Shares.checkName(name);
            List<ListedShare> found =
                    Futures.await(hawser.feeds().present(name, 0)).shares();
            return found.isEmpty() ? NONE : found.get(0).generation();
        } catch (AccessDeniedException | Refusal unknowable) {
            return FORBIDDEN;
        }
    }
}
