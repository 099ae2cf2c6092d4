package dev.hawser.server.peers;

import dev.hawser.codegen.Wire.Fixed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What this server knows of the holders of leases. Its gateway notes their words, its leaders count their silence, and each leader
 * compares what it knows with all other servers. So the knowledge outlasts any leader, move or gateway. Where all have forgotten it, a
 * holder gets its whole time again.
 *
 * <p>Any thread may use it.
 */
public final class LeaseHolders {
    /** A process can speak of leases that do not exist. With so many in mind, it takes only words on those that a leader has asked about. */
    private static final int MOST_ON_A_WORD = 65_536;

    /** A holder of which nobody has spoken is forgotten after one to two times so many heartbeats. */
    private static final int HEARTBEATS_TO_FORGET = 300;

    /** A lease's share and token. Processes choose tokens, so it is comparable for the sake of hash tables. */
    public record Holder(int share, @Fixed long token) implements Comparable<Holder> {
        @Override
        public int compareTo(Holder other) {
            return share != other.share ? Integer.compare(share, other.share) : Long.compare(token, other.token);
        }
    }

    private Map<Holder, HolderSilence> recent = new HashMap<>();
    private Map<Holder, HolderSilence> older = new HashMap<>();
    private int heartbeats;
    private volatile boolean isListening;

    /** Notes a holder's word, which has arrived at this cluster time. */
    public synchronized void hear(ToGroup.KeepLease word, long time) {
        var holder = new Holder(word.share(), word.token());
        if (recent.size() < MOST_ON_A_WORD || recent.containsKey(holder) || older.containsKey(holder)) {
            learn(new HolderSilence(holder, Math.max(time, recall(holder).heardAt() + 1), 0, word.ends()));
        }
    }

    /** Adds to a holder's silence, and returns all that is known of it. */
    public synchronized HolderSilence count(Holder holder, long micros) {
        HolderSilence known = recall(holder);
        var counted = new HolderSilence(holder, known.heardAt(), known.silentMicros() + micros, known.hasClosed());
        recent.put(holder, counted);
        return counted;
    }

    /** Takes what is known elsewhere, and returns all that is known now. */
    public synchronized HolderSilence learn(HolderSilence told) {
        HolderSilence both = recall(told.holder()).with(told);
        recent.put(both.holder(), both);
        return both;
    }

    /** Takes what a leader knows, and answers with what it does not. */
    public ToGroup.Silences answer(ToServer.AskSilences ask) {
        List<HolderSilence> news = new ArrayList<>();
        for (HolderSilence told : ask.known()) {
            HolderSilence both = learn(told);
            if (!both.equals(told)) {
                news.add(both);
            }
        }
        return new ToGroup.Silences(ask.poll(), isListening, news);
    }

    /** Says whether this server is a gateway that lets processes in, and has the majority that commits need. */
    public void setListening(boolean isListening) {
        this.isListening = isListening;
    }

    synchronized void onHeartbeat() {
        if (++heartbeats == HEARTBEATS_TO_FORGET) {
            heartbeats = 0;
            older = recent;
            recent = new HashMap<>();
        }
    }

    private HolderSilence recall(Holder holder) {
        HolderSilence known = recent.get(holder);
        known = known != null ? known : older.get(holder);
        return known != null ? known : new HolderSilence(holder, 0, 0, false);
    }
}
