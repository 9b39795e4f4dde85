package turntable.cli.cluster;

import java.io.IOException;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import java.util.function.Function;
import java.util.stream.Stream;
import turntable.engine.run.QueryEngine;
import turntable.engineapi.Builds;

/**
 * The engines that are not built in. Each is a folder of jars, {@code engines/NAME}, beside the
 * product's own.
 */
public final class InstalledEngines {
  private InstalledEngines() {}

  /** Fails, and says what to do, if there is no such engine here. */
  public static Path folder(String name) {
    Path folder = Path.of(System.getProperty("turntable.engines", besideProduct())).resolve(name);
    if (!Files.isDirectory(folder)) {
      throw new IllegalArgumentException(
          "the engine "
              + name
              + " is not installed in "
              + folder.getParent()
              + "; in a checkout, giving up or archive the option --engine-b spark builds Spark in");
    }
    return folder;
  }

  private static String besideProduct() {
    try {
      return Path.of(Builds.placeOf(InstalledEngines.class)).resolveSibling("engines").toString();
    } catch (URISyntaxException e) {
      throw new IllegalStateException(e);
    }
  }

  static QueryEngine start(String name, Path scratch) throws IOException {
    return start(name, QueryEngine.Factory.class, factory -> factory.start(scratch));
  }

  /** The threads that the service starts find classes among the engine's jars. */
  static <S, T> T start(String name, Class<S> service, Function<S, T> starter) throws IOException {
    List<URL> jars = new ArrayList<>();
    try (Stream<Path> files = Files.list(folder(name))) {
      for (Path jar : files.sorted().toList()) {
        jars.add(jar.toUri().toURL());
      }
    }
    ClassLoader loader = new OwnJarsFirst(jars);
    S provider =
        ServiceLoader.load(service, loader)
            .findFirst()
            .orElseThrow(() ->
                new IllegalArgumentException("no jar in " + folder(name) + " provides an engine"));
    Thread thread = Thread.currentThread();
    ClassLoader before = thread.getContextClassLoader();
    thread.setContextClassLoader(loader);
    try {
      return starter.apply(provider);
    } finally {
      thread.setContextClassLoader(before);
    }
  }

  /** Lets an engine bring its own versions of the libraries that the product also uses. */
  private static final class OwnJarsFirst extends URLClassLoader {
    static {
      registerAsParallelCapable();
    }

    OwnJarsFirst(List<URL> jars) {
      super(jars.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
      try {
        return super.findClass(name);
      } catch (ClassNotFoundException _) {
        return InstalledEngines.class.getClassLoader().loadClass(name);
      }
    }
  }
}
