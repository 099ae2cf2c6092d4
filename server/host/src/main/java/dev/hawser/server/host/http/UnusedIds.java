package dev.hawser.server.host.http;

import dev.hawser.TransactionId;
import dev.hawser.client.HawserClient;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The ids that a gateway has given out over HTTP, and that no commit has brought back yet. Any thread may use it.
 *
 * <p>An id that another process minted must be adopted, which takes an answer from every group. But curl and pools of connections seldom
 * bring an id back on the connection that got it. So the gateway as a whole acts as the minter, and lets the first commit use it.
 */
final class UnusedIds {
    /** An id that is forgotten here is still safe to send. */
    private static final int MAX_IDS = 20_000;

    private final Set<TransactionId> ids = new LinkedHashSet<>();

    private final Map<TransactionId, HeldTurn> turns = new ConcurrentHashMap<>();

    void noteTurn(TransactionId id, HeldTurn turn) {
        turns.put(id, turn);
        var unused = turn.ended.thenRun(() -> turns.remove(id));
    }

    /** Ends the id's turn, if it has one here, as its commit has ended. */
    void endTurn(TransactionId id) {
        HeldTurn turn = turns.get(id);
        if (turn != null) {
            turn.end();
        }
    }

    TransactionId mint(HawserClient hawser) {
        TransactionId id = hawser.newTransactionId();
        hawser.ids().giveAway(id);
        synchronized (ids) {
            ids.add(id);
            if (ids.size() > MAX_IDS) {
                ids.remove(ids.iterator().next());
            }
        }
        return id;
    }

    /** Makes the id the client's own, if this is its first use here. */
    void handTo(HawserClient hawser, TransactionId id) {
        synchronized (ids) {
            if (ids.remove(id)) {
                hawser.ids().takeOver(id);
            }
        }
    }
}
