package dev.hawser.replication.raft;

import dev.hawser.replication.checkpoint.CheckpointHeader;
import dev.hawser.replication.log.Entry;
import dev.hawser.replication.log.Members;
import dev.hawser.replication.log.Operation;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Translates between our values and the library's. */
final class Model {
    static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

    /** No server has this id. */
    static final int NOBODY = 0;

    private Model() {}

    private record Endpoint(int server) implements RaftEndpoint {
        @Override
        public Object getId() {
            return server;
        }
    }

    /** Carries an operation through the library to the store, and is empty from then on. See {@link HeapLog}. */
    private static final class Parcel {
        private @Nullable Operation operation;

        Parcel(@Nullable Operation operation) {
            this.operation = operation;
        }

        Operation take() {
            Operation taken = Objects.requireNonNull(operation, "an entry is stored once");
            operation = null;
            return taken;
        }
    }

    static RaftEndpoint endpoint(int server) {
        return new Endpoint(server);
    }

    static int server(@Nullable RaftEndpoint endpoint) {
        return endpoint == null ? NOBODY : ((Endpoint) endpoint).server();
    }

    static Members members(Collection<RaftEndpoint> all, Collection<RaftEndpoint> voters) {
        return new Members(
                voters.stream().map(Model::server).toList(),
                all.stream()
                        .filter(member -> !voters.contains(member))
                        .map(Model::server)
                        .toList());
    }

    static RaftGroupMembersView view(long index, Members members) {
        return FACTORY.createRaftGroupMembersViewBuilder()
                .setLogIndex(index)
                .setMembers(endpoints(members.all()))
                .setVotingMembers(endpoints(members.voters()))
                .build();
    }

    /** Returns a snapshot without content: the library only needs to know where its log begins. */
    static SnapshotEntry snapshot(CheckpointHeader header) {
        return FACTORY.createSnapshotEntryBuilder()
                .setTerm(header.last().term())
                .setIndex(header.last().index())
                .setGroupMembersView(view(header.membersIndex(), header.members()))
                .setSnapshotChunks(List.of())
                .build();
    }

    /** Returns an entry that the library is storing, and takes the command out of the library's copy. */
    static Entry unpack(LogEntry entry) {
        Operation operation = entry.getOperation() instanceof UpdateRaftGroupMembersOp update
                ? members(update.getMembers(), update.getVotingMembers())
                : ((Parcel) entry.getOperation()).take();
        return new Entry(entry.getTerm(), entry.getIndex(), operation);
    }

    /** Returns entries for the library. Those that are stored already come without their commands. */
    static List<LogEntry> logEntries(List<Entry> entries, boolean stored) {
        List<LogEntry> translated = new ArrayList<>(entries.size());
        for (Entry entry : entries) {
            boolean isLeftOut = stored && !(entry.operation() instanceof Members);
            translated.add(FACTORY.createLogEntryBuilder()
                    .setTerm(entry.term())
                    .setIndex(entry.index())
                    .setOperation(isLeftOut ? new Parcel(null) : pack(entry.operation()))
                    .build());
        }
        return translated;
    }

    static Object pack(Operation operation) {
        if (!(operation instanceof Members members)) {
            return new Parcel(operation);
        }
        // Our entries hold the new members, and not who came or went. That matters: a node that replayed its own
        // removal would stop, though it was added again later.
        return FACTORY.createUpdateRaftGroupMembersOpBuilder()
                .setMembers(endpoints(members.all()))
                .setVotingMembers(endpoints(members.voters()))
                .setEndpoint(endpoint(NOBODY))
                .setMode(MembershipChangeMode.ADD_LEARNER)
                .build();
    }

    private static List<RaftEndpoint> endpoints(List<Integer> servers) {
        return servers.stream().map(Model::endpoint).toList();
    }
}
