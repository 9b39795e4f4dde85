"""Each module here is a scenario. It has `play(run)`, `judge(entries, verdicts)`, and `PLANTS` with a plant for each rule."""
