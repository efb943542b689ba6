# Repairing and copying in proved pieces
