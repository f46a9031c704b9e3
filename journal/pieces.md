# Pieces, shards, compression and whole files
