import java.net.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.Callable;

/** Lets the PortStores of several builds take turns in one JVM. Each argument is a folder of jars, with settings after commas. */
public class InTurn {
    public static void main(String[] builds) throws Exception {
        List<Callable<long[]>> stores = new ArrayList<>();
        for (String build : builds) {
            String[] words = build.split(",");
            for (int i = 1; i < words.length; i++) System.setProperty(words[i].split("=")[0], words[i].split("=")[1]);
            List<URL> urls = new ArrayList<>(List.of(Path.of(words[0], "cls").toUri().toURL()));
            try (var jars = Files.list(Path.of(words[0], "lib"))) { for (Path jar : jars.toList()) urls.add(jar.toUri().toURL()); }
            var loader = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
            stores.add((Callable<long[]>) loader.loadClass("dev.hawser.server.store.leader.PortStore").getConstructor().newInstance());
        }
        for (int round = 0; round < Integer.getInteger("rounds", 5); round++) {
            long[][] sums = new long[builds.length][11];
            for (int turn = 0; turn < 400; turn++) for (int k = 0; k < builds.length; k++) {
                int i = (k + turn) % builds.length;
                long[] step = stores.get(i).call();
                Arrays.setAll(sums[i], j -> sums[i][j] + step[j]);
            }
            for (long[] s : round < 2 ? new long[0][] : sums) System.out.printf("decide %4d apply %4d objects %4d pack %4d ns; %3d %3d %4d %3d B; log %d history %d; %d%% | ",
                    s[0] / s[8], s[1] / s[8], s[2] / s[8], s[3] / s[8], s[4] / s[8], s[5] / s[8], s[6] / s[8], s[7] / s[8], s[9] / s[8], s[10] / s[8], s[8] / 2560);
            if (round >= 2) System.out.println();
        }
    }
}
