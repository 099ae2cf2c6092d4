package dev.hawser.replication.sofa;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * The gate of journal/decisions/replication/rejoining.md, without the floor and without the stop for damaged replicas. It holds back the
 * answers of rejoining replicas. Answers come on the replica's loop.
 */
final class Gate {
    final long incarnation;
    private final Supplier<List<Integer>> voters;
    private final Consumer<LongConsumer> commitFreshEntry;
    private final Map<Integer, Follower> followers = new ConcurrentHashMap<>();
    private final Map<Integer, Long> grants = new HashMap<>();
    private final List<Runnable> heldVotes = new ArrayList<>();
    private volatile boolean rejoining = true;
    private volatile boolean mayBeNew;
    private long round;

    private static final class Follower {
        long term;
        long incarnation;
        boolean counts;
        long freshIndex = Long.MAX_VALUE;
        volatile long readmission;
        final List<Runnable> held = new ArrayList<>();
    }

    Gate(long incarnation, boolean mayBeNew, Supplier<List<Integer>> voters, Consumer<LongConsumer> commitFreshEntry) {
        this.incarnation = incarnation;
        this.mayBeNew = mayBeNew;
        this.voters = voters;
        this.commitFreshEntry = commitFreshEntry;
    }

    boolean isRejoining() {
        return rejoining;
    }

    void open() {
        rejoining = false;
        mayBeNew = true;
    }

    boolean mayStand(RequestVoteRequest request) {
        return request.getLastLogIndex() > 0 || mayBeNew;
    }

    /** Returns the incarnation of that server which may vote again, or 0. Every message carries it. */
    long readmission(int server) {
        Follower follower = followers.get(server);
        return follower == null ? 0 : follower.readmission;
    }

    void onReadmission(long readmitted) {
        if (readmitted == incarnation) {
            rejoining = false;
        }
    }

    void onAnswer(int from, long sender, boolean senderIsRejoining, Message request, Message answer, Runnable deliver) {
        if (answer instanceof RequestVoteResponse vote && vote.getGranted()) {
            onVote(from, sender, senderIsRejoining, (RequestVoteRequest) request, deliver);
        } else if (answer instanceof AppendEntriesResponse ack && senderIsRejoining && !ack.hasErrorResponse()
                && ack.getTerm() == ((AppendEntriesRequest) request).getTerm()) {
            onAck(from, sender, (AppendEntriesRequest) request, ack, deliver);
        } else {
            deliver.run();
        }
    }

    private void onVote(int from, long sender, boolean senderIsRejoining, RequestVoteRequest request, Runnable deliver) {
        long asked = 2 * request.getTerm() + (request.getPreVote() ? 0 : 1);
        if (asked != round) {
            round = asked;
            grants.clear();
            heldVotes.clear();
        }
        grants.put(from, sender);
        heldVotes.add(deliver);
        if (grants.size() == voters.get().size() - 1) {
            heldVotes.forEach(Runnable::run);
            heldVotes.clear();
        } else if (!rejoining && !senderIsRejoining) {
            deliver.run();
        }
    }

    private void onAck(int from, long sender, AppendEntriesRequest request, AppendEntriesResponse ack, Runnable deliver) {
        Follower known = followers.get(from);
        if (known == null || known.incarnation != sender || known.term != request.getTerm()) {
            var fresh = new Follower();
            fresh.term = request.getTerm();
            fresh.incarnation = sender;
            fresh.counts = round == 2 * fresh.term + 1 && grants.size() == voters.get().size() - 1 && grants.get(from) == sender;
            followers.put(from, fresh);
            commitFreshEntry.accept(index -> {
                fresh.counts = true;
                fresh.freshIndex = index;
                fresh.held.forEach(Runnable::run);
                fresh.held.clear();
            });
            known = fresh;
        }
        if (ack.getSuccess() && request.getPrevLogIndex() + request.getEntriesCount() >= known.freshIndex) {
            known.readmission = sender;
        }
        if (known.counts) {
            deliver.run();
        } else {
            known.held.add(deliver);
        }
    }
}
