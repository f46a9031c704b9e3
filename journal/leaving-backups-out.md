# Leaving backups out
