import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;

/** Arguments: DIRECTORY SCALE. Writes TABLE.PART.tbl, qNN.sql, and views.sql for the queries' views. */
void main(String[] arguments) throws Exception {
  Path directory = Files.createDirectories(Path.of(arguments[0]));
  double scale = Double.parseDouble(arguments[1]);
  int parts = (int) Math.ceil(scale * 3);
  List<Callable<Path>> files = new ArrayList<>();
  for (TpchTable<?> table : TpchTable.getTables()) {
    IntStream.rangeClosed(1, parts).forEach(part -> files.add(() -> {
      Path file = directory.resolve(table.getTableName() + "." + part + ".tbl");
      try (Writer out = Files.newBufferedWriter(file)) {
        for (TpchEntity row : table.createGenerator(scale, part, parts)) {
          String line = row.toLine();
          out.append(line, 0, line.length() - 1).append('\n');
        }
      }
      return file;
    }));
  }
  for (Future<Path> file : ForkJoinPool.commonPool().invokeAll(files)) {
    if (Files.size(file.get()) == 0) {
      Files.delete(file.get());
    }
  }
  List<String> views = new ArrayList<>();
  for (int number = 1; number <= 22; number++) {
    try (InputStream in = TpchTable.class.getResourceAsStream("queries/q" + number + ".sql")) {
      String[] statements = new String(in.readAllBytes()).replaceAll("--.*", "").strip().split(";");
      Stream.of(statements).limit(statements.length - 1).forEach(view -> views.add(view + ";"));
      Files.writeString(
          directory.resolve("q%02d.sql".formatted(number)), statements[statements.length - 1] + ";\n");
    }
  }
  Files.write(directory.resolve("views.sql"), views);
}
