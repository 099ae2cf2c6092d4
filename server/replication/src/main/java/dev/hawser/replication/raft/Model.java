package dev.hawser.replication.raft;

import dev.hawser.replication.checkpoint.CheckpointHeader;
import dev.hawser.replication.log.Entry;
import dev.hawser.replication.log.Members;
import dev.hawser.replication.log.Operation;
import dev.hawser.replication.log.Position;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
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

    static Position position(BaseLogEntry entry) {
        return new Position(entry.getTerm(), entry.getIndex());
    }

    static Entry entry(LogEntry entry) {
        Operation operation = entry.getOperation() instanceof UpdateRaftGroupMembersOp update
                ? members(update.getMembers(), update.getVotingMembers())
                : (Operation) entry.getOperation();
        return new Entry(entry.getTerm(), entry.getIndex(), operation);
    }

    static List<LogEntry> logEntries(List<Entry> entries) {
        List<LogEntry> translated = new ArrayList<>(entries.size());
        for (Entry entry : entries) {
            translated.add(FACTORY.createLogEntryBuilder()
                    .setTerm(entry.term())
                    .setIndex(entry.index())
                    .setOperation(operation(entry.operation()))
                    .build());
        }
        return translated;
    }

    static Object operation(Operation operation) {
        if (!(operation instanceof Members members)) {
            return operation;
        }
        // A change names nobody. A node that replayed its own removal would stop, though it was added again later.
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
