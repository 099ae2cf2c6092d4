import java.nio.file.*; import java.util.*; import jdk.jfr.consumer.*;
/** FILE THREAD INTERVAL_US: methods in which a thread stayed for a millisecond of samples or more. The deepest such method is blamed. */
public class Runs {
    public static void main(String[] a) throws Exception {
        int us = Integer.parseInt(a[2]), need = 1000 / us;
        TreeMap<Long, List<String>> all = new TreeMap<>();
        try (var f = new RecordingFile(Path.of(a[0]))) {
            while (f.hasMoreEvents()) {
                var e = f.readEvent();
                if (!e.getEventType().getName().equals("jdk.ExecutionSample") || !e.getThread("sampledThread").getOSName().contains(a[1]) || e.getStackTrace() == null) continue;
                List<String> s = new ArrayList<>();
                for (var fr : e.getStackTrace().getFrames()) { String t = fr.getMethod().getType().getName(); if (t.contains("hawser") && !t.contains("hawser.net") && !t.contains("$$")) s.add(0, t.substring(t.lastIndexOf('.') + 1) + "." + fr.getMethod().getName()); }
                all.put(e.getStartTime().getEpochSecond() * 1_000_000_000L + e.getStartTime().getNano(), s);
            }
        }
        var l = new ArrayList<>(all.values()); var t = new ArrayList<>(all.keySet());
        Map<String, List<Integer>> found = new TreeMap<>();
        for (int i = 0; i + need <= l.size(); i++) {
            int depth = l.get(i).size();
            for (int j = 1; j < need; j++) depth = t.get(i + j) - t.get(i + j - 1) > us * 1600L ? 0 : Math.min(depth, common(l.get(i), l.get(i + j)));
            if (depth < 3) continue;
            int j = i + need;
            while (j < l.size() && common(l.get(i), l.get(j)) >= depth && t.get(j) - t.get(j - 1) < us * 1600L) j++;
            found.computeIfAbsent(String.join(">", l.get(i).subList(Math.max(0, depth - 5), depth)), k -> new ArrayList<>()).add((j - i) * us);
            i = j - 1;
        }
        System.out.println(l.size() + " samples");
        found.entrySet().stream().sorted(Comparator.comparingInt(e -> -e.getValue().stream().mapToInt(x -> x).sum())).limit(40).forEach(e -> System.out.println(e.getValue().size() + "x max " + Collections.max(e.getValue()) + " " + e.getKey()));
    }
    static int common(List<String> a, List<String> b) { int n = 0; while (n < a.size() && n < b.size() && a.get(n).equals(b.get(n))) n++; return n; }
}
