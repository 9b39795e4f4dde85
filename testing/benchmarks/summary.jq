# A bench report in a few lines. Waits are p50/p99/worst in ms.
def brief: if type != "number" then . elif . < 10 then (. * 100 | round) / 100 elif . < 100 then (. * 10 | round) / 10 else round end;
def waits($name): if .count > 0 then " \($name) \([.p50, .p99, .worst | brief] | join("/"))" else "" end;

(.phases[]
  | "\(.name | split(" ")[0]) \(.rate | round)/s served \(.servedRate | round) short \(.shortStatements.p99 | brief) p99.9 \(.shortStatements.p999 | brief) late \(.lateness.p99 | brief)"
    + (if .shortByDriver.count < .shortStatements.count then " driver \(.shortByDriver.p99 | brief)" else "" end)
    + (.reads | waits("read")) + (.writes | waits("write")) + (.dashboards | waits("dash"))
    + (.payments | if .paid.count > 0 then (.paid | waits("pay")) + " at \(.rate | round)/s" else "" end)),
(select(.moveSeconds != [])
  | "\(.moveSeconds | length) moves, first \(.moveSeconds[:3] | map(brief) | join(" ")) s;" + (.nearFlips | waits("flip"))),
"wrong \(.wrong) failed \(.failed) refused \(.refused) doubt \(.inDoubt) unserved \(.unserved)",
(.examples[:1][] | gsub("\\s+"; " ") | .[:110])
