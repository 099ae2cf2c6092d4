package dev.hawser.server.shadow;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.wire.Message;
import dev.hawser.server.peers.ToGroup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** What a leader was sent in a fraction of a second, and stand-ins for the objects that those attempts expect to find. */
final class Sample {
    /** A message, with the cluster time of its arrival. */
    record Entry(int sender, long time, ToGroup message) {}

    final int group;
    final int leader;
    final List<Entry> entries;
    final Map<Integer, List<Change.Put>> objectsByShare = new TreeMap<>();
    private int attempts;

    Sample(int group, int leader, List<ToGroup.Traffic.Heard> heard) {
        this.group = group;
        this.leader = leader;
        entries = heard.stream()
                .map(each -> new Entry(
                        each.sender(), each.time(), ToGroup.read(each.message().reader())))
                .sorted(Comparator.comparingLong(Entry::time))
                .toList();
        Set<Map.Entry<Integer, Key>> written = new HashSet<>();
        for (Entry entry : entries) {
            for (Attempt attempt : attemptsIn(entry.message)) {
                attempts++;
                for (Part part : attempt.parts()) {
                    for (Write write : part.writes()) {
                        if (written.add(Map.entry(part.share(), write.key()))) {
                            provideFor(part.share(), write);
                        }
                    }
                }
            }
        }
    }

    int attempts() {
        return attempts;
    }

    long startTime() {
        return entries.get(0).time;
    }

    long endTime() {
        return entries.get(entries.size() - 1).time;
    }

    private List<Attempt> attemptsIn(Message message) {
        if (message instanceof ToGroup.Given given) {
            return attemptsIn(given.message());
        } else if (message instanceof ToGroup.Bundle bundle) {
            return bundle.unpack(group).stream().map(ToGroup.Validate::attempt).toList();
        }
        return message instanceof ToGroup.AboutAttempt about ? List.of(about.attempt()) : List.of();
    }

    /** A leader takes another path for a patch or a delete of an absent object, which real traffic seldom has. */
    private void provideFor(int share, Write write) {
        if (write.isPatch() || write instanceof Change.Delete) {
            objectsByShare
                    .computeIfAbsent(share, unused -> new ArrayList<>())
                    .add(new Change.Put(write.key(), Fields.merge(Fields.NONE, write.carriedFields())));
        }
    }
}
