package dev.hawser.replication.log;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/** The servers of a group. The order of the voters is the order in which they are preferred as leader. */
public record Members(List<Integer> voters, List<Integer> learners) implements Operation {
    public Members {
        voters = List.copyOf(voters);
        learners = List.copyOf(learners);
    }

    public int majority() {
        return voters.size() / 2 + 1;
    }

    public boolean isSoleVoter(int server) {
        return voters.size() == 1 && voters.contains(server);
    }

    public List<Integer> all() {
        return plus(voters, learners);
    }

    public Members withLearner(int server) {
        return new Members(voters, plus(learners, List.of(server)));
    }

    public Members withVoter(int server) {
        return new Members(plus(voters, List.of(server)), minus(learners, server));
    }

    public Members without(int server) {
        return new Members(minus(voters, server), minus(learners, server));
    }

    public void write(ByteWriter out) {
        out.writeInts(voters).writeInts(learners);
    }

    public static Members read(ByteReader in) {
        var members = new Members(in.readList(ByteReader::readInt), in.readList(ByteReader::readInt));
        List<Integer> all = members.all();
        ByteReader.require(!members.voters.isEmpty(), "a group has a voter");
        ByteReader.require(!all.contains(0) && new HashSet<>(all).size() == all.size(), "members are distinct servers");
        return members;
    }

    private static List<Integer> plus(List<Integer> first, List<Integer> second) {
        List<Integer> both = new ArrayList<>(first);
        both.addAll(second);
        return both;
    }

    private static List<Integer> minus(List<Integer> servers, int server) {
        return servers.stream().filter(other -> other != server).toList();
    }
}
