package dev.hawser.simulation.workload;

import dev.hawser.ReadContext;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.checker.history.ListId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The lists of the list-append workload. Each share has a few in use, and a full one gives way to a new one. */
public final class Lists {
    private static final int APPENDS_PER_LIST = 16;

    private final int inUsePerShare;
    private final Map<String, List<ListId>> inUse = new HashMap<>();
    private final Map<ListId, Integer> appendCounts = new LinkedHashMap<>();

    /** A list as it is stored. */
    public record Values(List<Long> values) {}

    public Lists(int inUsePerShare) {
        this.inUsePerShare = inUsePerShare;
    }

    public List<ListId> inUse(Collection<String> shares) {
        List<ListId> lists = new ArrayList<>();
        shares.forEach(share -> lists.addAll(inUse(share)));
        return lists;
    }

    /** Returns every list that there has been in the shares. */
    public List<ListId> all(Collection<String> shares) {
        return appendCounts.keySet().stream()
                .filter(list -> shares.contains(list.share()))
                .toList();
    }

    /** Returns a list that nobody has touched, and that is not handed out as in use. */
    public ListId fresh(String share) {
        var list = new ListId(share, "list" + appendCounts.size());
        appendCounts.put(list, 0);
        return list;
    }

    void countAppend(ListId list) {
        if (appendCounts.merge(list, 1, Integer::sum) == APPENDS_PER_LIST) {
            inUse(list.share()).replaceAll(old -> old.equals(list) ? fresh(list.share()) : old);
        }
    }

    static SharedMap<String, Values> in(Share share) {
        return share.map("lists", Values.class);
    }

    public static List<Long> read(ReadContext context, Share share, ListId list) {
        Values stored = in(share).get(context, list.key());
        return stored == null ? List.of() : stored.values();
    }

    private List<ListId> inUse(String share) {
        List<ListId> lists = inUse.computeIfAbsent(share, unused -> new ArrayList<>());
        while (lists.size() < inUsePerShare) {
            lists.add(fresh(share));
        }
        return lists;
    }
}
