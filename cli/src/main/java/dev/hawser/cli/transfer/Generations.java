package dev.hawser.cli.transfer;

import dev.hawser.Hawser;
import dev.hawser.NoSuchShareException;
import dev.hawser.Share;
import dev.hawser.ShareDeletedException;
import dev.hawser.cli.common.Futures;
import dev.hawser.client.view.CountedShare;
import dev.hawser.server.json.TypedJson;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Which shares have the names that a load needs. It asks only the groups of those shares. */
public final class Generations {
    private static final int SHARES_AT_ONCE = 256;

    private final Hawser hawser;
    private final List<String> names;
    private final Map<String, Long> byName = new HashMap<>();

    /** Finds the shares that exist, and changes nothing. */
    public Generations(Hawser hawser, Collection<String> names) {
        this.hawser = hawser;
        this.names = names.stream().distinct().toList();
        inBatches(
                this.names,
                batch -> batch.stream().map(hawser::remoteAsync).toList().forEach(this::noteIfFound));
    }

    /** Returns what a reference to the share must hold. Until a missing share is created, that is a number which no share has. */
    public long of(String name) {
        return byName.getOrDefault(name, TypedJson.CURRENT_GENERATION);
    }

    boolean exists(String name) {
        return byName.containsKey(name);
    }

    void createMissing() {
        inBatches(
                names.stream().filter(name -> !exists(name)).toList(),
                batch -> hawser.create(batch).forEach(this::note));
    }

    /** References that have been written hold the generation that was found first. */
    void requireSame(Share share) {
        if (generationOf(share) != of(share.name())) {
            throw new ShareDeletedException(share.name());
        }
    }

    private void noteIfFound(CompletableFuture<Share> search) {
        try {
            note(Futures.await(search));
        } catch (NoSuchShareException | ShareDeletedException missing) {
            // It is created once nothing has been refused.
        }
    }

    private void note(Share share) {
        byName.put(share.name(), generationOf(share));
        share.close();
    }

    private static long generationOf(Share share) {
        return ((CountedShare) share).identity().generation();
    }

    private static void inBatches(List<String> names, Consumer<List<String>> action) {
        for (int from = 0; from < names.size(); from += SHARES_AT_ONCE) {
            action.accept(names.subList(from, Math.min(names.size(), from + SHARES_AT_ONCE)));
        }
    }
}
