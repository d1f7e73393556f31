SELECT time '20:00 Europe/Oslo'
    error 22007
SELECT time '2026-05-01 20:00 Europe/Oslo', time '20:00 Etc/GMT+2', time '20:00 UTC', time '20:00 CET', time '20:00+02'
    20:00:00|20:00:00|20:00:00|20:00:00|20:00:00
