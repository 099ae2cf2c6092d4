package dev.hawser.client.transaction;

import dev.hawser.client.transaction.Call.Stage;
import dev.hawser.client.view.ShareHandle;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Limits how many of a process's calls hunt for free keys in one share.
 *
 * <p>A <i>seeker</i> picks other keys with each run, as a move picks any empty slot, so a place in a key's line brings it
 * no nearer. Left alone, seekers take the last free keys of a share, then nearly every run is wasted, and the unlucky ones
 * ask for turns, which hold off the rest. So a share has only as many seekers as win one run in four. The others wait in its
 * lobby, in order of arrival, where they hold no key and cost nothing.
 */
final class Lobbies {
    private static final double FIRST_PLACES = 16;
    private static final double LEAST_PLACES = 2;

    /** These balance when one run in four wins. */
    private static final double PLACES_PER_WIN = 0.3;

    private static final double PLACES_PER_MISS = 0.1;

    private final Map<ShareHandle, Lobby> byShare = new HashMap<>();
    private final Consumer<Call> onLetIn;

    /** The consumer is given each waiting call once it has a place among the seekers. */
    Lobbies(Consumer<Call> onLetIn) {
        this.onLetIn = onLetIn;
    }

    /** Notes that a seeker's run has missed, and tells whether it may go on. If not, it must {@link #await} a place. */
    boolean maySeek(Call call, ShareHandle share) {
        Lobby lobby = call.lobby;
        if (lobby != null) {
            lobby.places = Math.max(LEAST_PLACES, lobby.places - PLACES_PER_MISS);
            return true;
        }
        lobby = byShare.computeIfAbsent(share, Lobby::new);
        if (!lobby.hasPlace()) {
            return false;
        }
        lobby.seekers++;
        call.lobby = lobby;
        return true;
    }

    void await(Call call, ShareHandle share) {
        call.lobby = byShare.computeIfAbsent(share, Lobby::new);
        call.lobby.waiting.add(call);
    }

    /** Hears of a stage that the call has entered. It seeks only while it runs or waits in line. */
    void afterStage(Call call) {
        Lobby lobby = call.lobby;
        if (lobby == null || call.stage == Stage.RUNNING || call.stage == Stage.IN_LINE) {
            return;
        }
        if (call.stage == Stage.SENT && !lobby.waiting.isEmpty()) {
            lobby.places += PLACES_PER_WIN;
        }
        leave(call);
    }

    /** Gives the call's place to the next, if it has one, or takes it out of the lobby. */
    void leave(Call call) {
        Lobby lobby = call.lobby;
        if (lobby == null) {
            return;
        }
        call.lobby = null;
        lobby.seekers -= lobby.waiting.remove(call) ? 0 : 1;
        while (!lobby.waiting.isEmpty() && lobby.hasPlace()) {
            Iterator<Call> oldest = lobby.waiting.iterator();
            Call next = oldest.next();
            oldest.remove();
            lobby.seekers++;
            onLetIn.accept(next);
        }
        if (lobby.seekers == 0) {
            byShare.remove(lobby.share);
        }
    }

    /** The seekers of one share, and those who wait to join them. */
    static final class Lobby {
        private final ShareHandle share;
        private final Set<Call> waiting = new LinkedHashSet<>();
        private double places = FIRST_PLACES;
        private int seekers;

        private Lobby(ShareHandle share) {
            this.share = share;
        }

        private boolean hasPlace() {
            return seekers + 1 <= places;
        }
    }
}
