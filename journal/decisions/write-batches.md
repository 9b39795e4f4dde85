# Writes in batches
