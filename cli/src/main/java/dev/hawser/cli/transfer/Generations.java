package dev.hawser.cli.transfer;

import dev.hawser.NoSuchShareException;
import dev.hawser.Share;
import dev.hawser.ShareDeletedException;
import dev.hawser.cli.common.Futures;
import dev.hawser.client.HawserClient;
import dev.hawser.client.view.CountedShare;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.wire.ClosedShare;
import dev.hawser.server.host.imports.Batches;
import dev.hawser.server.json.TypedJson;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Which shares have the names that a load needs, and which of them are closed. Of the data groups, it asks only those of these shares. */
public final class Generations {
    private final HawserClient hawser;
    private final long filler;
    private final Map<String, Long> byName = new HashMap<>();
    private final Map<String, ClosedShare> closed = new HashMap<>();

    /** Finds the shares that exist, and changes nothing in the cluster. From now on the connection fills under this number. */
    public Generations(HawserClient hawser, Collection<String> names, long filler) {
        this.hawser = hawser;
        this.filler = filler;
        hawser.fillAs(hawser.canCloseShares() ? filler : 0);
        listClosed();
        for (List<String> batch : Batches.of(
                names.stream().distinct().filter(name -> !exists(name)).toList())) {
            batch.stream().map(hawser::remoteAsync).toList().forEach(this::noteIfFound);
        }
    }

    private void listClosed() {
        for (ClosedShare share : hawser.closedShares()) {
            // A later share of a name must not stand in for the one that was found first.
            if (byName.putIfAbsent(share.share().name(), share.share().generation()) == null) {
                closed.put(share.share().name(), share);
            }
        }
    }

    /**
     * Has the shares created pinned, for a cluster that cannot pin them later. Its older gateways take only the number that the shares have,
     * so those of an earlier run decide.
     */
    void pinFromTheStart(Collection<String> names, boolean isWanted) {
        if (hawser.canCloseShares()) {
            hawser.fillAs(names.stream()
                    .map(this::closed)
                    .filter(Objects::nonNull)
                    .map(ClosedShare::filler)
                    .findFirst()
                    .orElse(isWanted ? ClosedShare.pinned(filler) : filler));
        }
    }

    long filler() {
        return filler;
    }

    /** Returns what a reference to the share must hold. For a missing share that is the mark of a deleted one. */
    public long of(String name) {
        return byName.getOrDefault(name, TypedJson.DELETED_GENERATION);
    }

    public boolean exists(String name) {
        return byName.containsKey(name);
    }

    boolean isClosed(String name) {
        return closed.containsKey(name);
    }

    /** Returns the share if it is closed for this filler. */
    public @Nullable ClosedShare closed(String name) {
        ClosedShare share = closed.get(name);
        return share != null && ClosedShare.isSameFiller(share.filler(), filler) ? share : null;
    }

    /** Throws if the share cannot be written, as another import or restore has it closed. */
    public void requireNoOtherFiller(String name) {
        if (closed.containsKey(name) && closed(name) == null) {
            throw new IllegalStateException(
                    ("The share '%s' is closed by another import or restore. Let that finish, and after a restore run 'hawser reopen'."
                                    + " If it has been given up, run 'hawser discard'. Nothing was written.")
                            .formatted(name));
        }
    }

    /** Throws if a reference to the share could die, as another import has it closed, whose shares may be discarded. */
    public void requireLasting(String name) {
        ClosedShare share = closed.get(name);
        if (share != null && ClosedShare.isOfAnImport(share.filler())) {
            requireNoOtherFiller(name);
        }
    }

    /** Creates those that are missing. */
    public void createClosed(List<String> names) {
        List<String> missing = names.stream().filter(name -> !exists(name)).toList();
        if (missing.isEmpty()) {
            return;
        } else if (!hawser.canCloseShares()) {
            throw new IllegalStateException(
                    "The share '%s' cannot be kept closed while it is filled, until all servers have release 0.6.0. Nothing was written."
                            .formatted(missing.get(0)));
        }
        hawser.create(missing).forEach(Share::close);
        listClosed();
        for (String name : missing) {
            if (closed(name) == null) {
                throw new IllegalStateException(
                        "Somebody else has meanwhile created the share '%s'. Run this again.".formatted(name));
            }
        }
    }

    List<Share> open(List<ListedShare> shares) {
        List<Share> opened = hawser.open(shares.stream().map(ListedShare::name).toList());
        opened.forEach(this::requireSame);
        return opened;
    }

    /** References that have been written hold the generation that was found first. */
    void requireSame(Share share) {
        if (generationOf(share) != of(share.name())) {
            throw new ShareDeletedException(share.name());
        }
    }

    private void noteIfFound(CompletableFuture<Share> search) {
        try (Share share = Futures.await(search)) {
            byName.put(share.name(), generationOf(share));
        } catch (NoSuchShareException | ShareDeletedException missing) {
            // It is created once nothing has been refused.
        }
    }

    private static long generationOf(Share share) {
        return ((CountedShare) share).identity().generation();
    }
}
