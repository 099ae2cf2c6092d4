import java.nio.file.*; import java.util.*;
/** Plan: first line is the period in seconds; each further line is one variant of name=value pairs. */
public class Try {
  public static void premain(String file) throws Exception {
    List<String> l = Files.readAllLines(Path.of(file)); long period = Long.parseLong(l.get(0).trim()) * 1000;
    Thread t = new Thread(() -> { try { while (true) {
      long now = System.currentTimeMillis(); int v = (int) (now / period % (l.size() - 1));
      Map<String,String> m = new HashMap<>();
      for (String s : l.get(v + 1).trim().split(" +")) if (s.contains("=")) m.put("try." + s.split("=")[0], s.split("=")[1]);
      for (String k : System.getProperties().stringPropertyNames()) if (k.startsWith("try.") && !m.containsKey(k)) System.clearProperty(k);
      m.forEach(System::setProperty);
      Thread.sleep(period - now % period);
    } } catch (InterruptedException e) {} }, "try"); t.setDaemon(true); t.start();
  }
}
