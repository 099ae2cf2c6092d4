package dev.hawser.server.host.http;

import dev.hawser.client.HawserClient;
import dev.hawser.client.raw.ShareIdentity;
import dev.hawser.client.view.CountedShare;
import dev.hawser.kernel.values.Reference;
import dev.hawser.server.json.TypedJson;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The shares that a request knows only by their names, also in references. Each means the share that has the name now. */
final class NamedShares {
    private static final int MAX_SHARES = 100;

    private final Set<String> names = new LinkedHashSet<>();
    private final Map<String, ShareIdentity> found = new ConcurrentHashMap<>();

    void add(String name) {
        names.add(name);
        TypedJson.require(names.size() <= MAX_SHARES, "a request may name " + MAX_SHARES + " shares at most");
    }

    void addReferencesIn(byte[] object) {
        var unused = Reference.replaceAll(object, reference -> {
            if (reference.generation() == TypedJson.CURRENT_GENERATION) {
                add(reference.share());
            }
            return reference;
        });
    }

    /** Must complete before any of the shares is used. */
    CompletableFuture<Void> findAll(HawserClient hawser) {
        return CompletableFuture.allOf(names.stream()
                .map(name -> hawser.remoteAsync(name)
                        .thenAccept(share -> found.put(name, ((CountedShare) share).identity())))
                .toArray(CompletableFuture<?>[]::new));
    }

    ShareIdentity get(String name) {
        return Objects.requireNonNull(found.get(name));
    }

    byte[] withGenerations(byte[] object) {
        return Reference.replaceAll(
                object,
                reference -> reference.generation() == TypedJson.CURRENT_GENERATION
                        ? new Reference(
                                reference.share(), get(reference.share()).generation(), reference.key())
                        : reference);
    }
}
