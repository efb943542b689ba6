//! Validators' chains on machines with dear packets, uneven links and stalls. Times are in ms.
//! rustc -O sim.rs && ./sim PACKET_MS DIVERGENT_SHARE POLICY...
use std::{cmp::Reverse, collections::*};
const W: usize = 13; const COPIES: usize = 9; const SERVERS: usize = 27; const PER: usize = match usize::from_str_radix(env!("PER"), 10) { Ok(n) => n, _ => 15 }; const REQS: usize = 296;
fn storm() -> bool { std::env::var("STORM").is_ok() }
struct Rng(u64);
impl Rng { fn u(&mut self) -> f64 { self.0 = self.0.wrapping_add(0x9e3779b97f4a7c15); let mut z = self.0; z = (z ^ z >> 30).wrapping_mul(0xbf58476d1ce4e5b9); z = (z ^ z >> 27).wrapping_mul(0x94d049bb133111eb); ((z ^ z >> 31) >> 11) as f64 / (1u64 << 53) as f64 }
 fn e(&mut self, m: f64) -> f64 { -(1.0 - self.u()).ln() * m }
 fn n(&mut self) -> f64 { (0..12).map(|_| self.u()).sum::<f64>() - 6.0 } }
struct Machine { nic: f64, cpu: f64, slow: f64, far: f64, stalls: Vec<(f64, f64)>, disk: f64 }
impl Machine { fn new(r: &mut Rng, sigma: f64, stormy: f64) -> Self { let (z, storm) = (r.n() * sigma, storm()); let share = if storm { (stormy * (z * 0.9).exp()).min(0.6) } else { (0.02 * (z * 1.1).exp()).min(0.25) }; let (mut t, mut stalls) = (0.0, vec![]);
  while t < 60000.0 { t += r.e(if storm { 3.0 } else { 2.0 } / share); let d = if storm && r.u() < 0.02 { r.e(50.0) } else if r.u() < 0.1 { r.e(10.0) } else { r.e(1.1) }; stalls.push((t, t + d)); t += d }
  Self { nic: 0.0, cpu: 0.0, slow: (z * 0.25).exp(), far: 0.04 * (z * 0.9).exp(), stalls, disk: if storm && r.u() < 0.2 { 2.0 * 50f64.powf(r.u().powi(2)) } else { 0.0 } } }
 fn awake(&self, t: f64) -> f64 { let i = self.stalls.partition_point(|s| s.1 <= t); self.stalls.get(i).filter(|s| s.0 <= t).map_or(t, |s| s.1) }
 fn packet(&mut self, t: f64, c: f64) -> f64 { self.nic = self.awake(self.nic.max(t)) + c * self.slow; self.nic } }
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)] enum Ev { Send(usize), AtServer(usize), Ask(usize), AtHolder(usize), Reply(usize), Back(usize), Done(usize), Answer(usize), AtClient(usize), Timer(usize), Review(usize) }
#[derive(Default, Clone)] struct Client { n: usize, round: usize, ended: f64, away: f64, asked: f64, out: bool, divergent: bool, finish: f64, wait: f64, flight: f64 }
#[derive(Default, Clone)] struct Round { client: usize, need: u16, to: u16, at: f64, left: f64, asked: Vec<usize>, hedged: u16, hits: u16, urgent: bool }
struct Msg { server: usize, holder: usize, rounds: Vec<usize>, sent: f64 }
#[derive(Default, Clone)] struct Way { avg: f64, dev: f64, excess: f64, recent: VecDeque<f64>, typ: f64, flying: Vec<f64>, n: usize, credit: f64 }
#[derive(Default, Clone)] struct Server { waiting: Vec<usize>, last: Vec<usize>, left: f64, rtt: f64, timer: f64, ways: Vec<Way>, beats: usize, gap: f64, seen: VecDeque<f64>, typ: f64, factor: f64, dur: f64 }
struct P(HashMap<String, f64>);
impl P { fn g(&self, k: &str, d: f64) -> f64 { *self.0.get(k).unwrap_or(&d) } }
fn run(seed: u64, pk: f64, div: f64, p: &P) -> [f64; 7] {
 let (gap, count, lag, least, over, twin, now_h, ski, margin, twlag, pred) = (p.g("gap", 1.0), p.g("count", 0.0), p.g("lag", 0.0), p.g("least", 0.0), p.g("over", 4.0), p.g("twin", 0.0), p.g("now", 0.0) > 0.0, p.g("ski", 0.0), p.g("margin", 0.0), p.g("twlag", 0.0), p.g("pred", 0.0));
 let (sp, mean) = (p.g("span", 6.0), p.g("mean", 0.0) > 0.0);
 let (clip, window, late_share, twex, every, one) = (p.g("clip", 4.0), p.g("window", 24.0), p.g("ls", 1.0), p.g("twex", 99.0), p.g("every", 32.0) as usize, p.g("one", 1.0) > 0.0);
 let mut r = Rng(seed); let nc = SERVERS * PER;
 let mut sm: Vec<_> = (0..SERVERS).map(|_| Machine::new(&mut r, 0.5, 0.07)).collect(); let mut hm: Vec<_> = (0..W * COPIES).map(|_| Machine::new(&mut r, 1.0, 0.08)).collect(); let mut cm: Vec<_> = (0..nc).map(|_| Machine::new(&mut r, 0.7, 0.035)).collect();
 let mut cs: Vec<_> = (0..nc).map(|_| Client { divergent: r.u() < div, ended: -1e9, asked: -1e9, ..<_>::default() }).collect();
 let mut ss = vec![Server { rtt: 3.0, typ: 3.0, factor: 1.5, dur: 3.0, ways: vec![Way { avg: 3.0, typ: 3.0, ..<_>::default() }; W * COPIES], ..<_>::default() }; SERVERS];
 let (mut rounds, mut msgs, mut q) = (Vec::<Round>::new(), Vec::<Msg>::new(), BinaryHeap::new());
 macro_rules! at { ($t:expr, $e:expr) => { q.push(Reverse((($t * 1e6) as u64 + 1, $e))) } }
 for c in 0..nc { at!(r.u() * 8.0, Ev::Send(c)); }
 while let Some(Reverse((t, ev))) = q.pop() { let t = t as f64 / 1e6;
  let mut look = None; let mut out: Vec<(usize, usize)> = vec![]; let mut from = 0;
  macro_rules! hop { ($a:expr, $b:expr) => { 1.0 + r.e(0.05 + $a.far + $b.far) } }
  let pick = |s: &Server, si: usize, e: usize, not: &[usize]| { let order: Vec<_> = (0..p.g("copies", 3.0) as usize).map(|k| (si + k) % COPIES * W + e).filter(|h| !not.contains(h)).collect();
   let sound = |h: &usize| s.ways[*h].flying.first().is_none_or(|f| t - f < (if over < 4.0 { s.factor } else { over } * if over < 4.0 { s.ways[*h].typ } else { s.ways[*h].avg }).max(if over < 4.0 { 0.0 } else { 4.0 }));
   let v = |h: usize| if mean { s.ways[h].excess + 3.0 } else { s.ways[h].typ };
   let limit = |h: usize| if margin > 0.0 { v(h) * (1.0 - margin) } else { v(h) * 0.8 - 0.5 };
   order.iter().enumerate().find(|(i, h)| sound(h) && !order[i + 1..].iter().any(|o| v(*o) < limit(**h))).map(|x| *x.1).or(order.iter().copied().find(sound)).or(order.first().copied()) };
  match ev {
   Ev::Send(c) => at!(cm[c].packet(t, pk) + hop!(cm[c], sm[c / PER]), Ev::AtServer(c)),
   Ev::AtServer(c) => at!(sm[c / PER].packet(t, pk) + if cs[c].divergent { 0.5 } else { 0.2 }, Ev::Ask(c)),
   Ev::Ask(c) => { let s = &mut ss[c / PER]; let (mut need, mut to) = (0u16, 0u16);
    for _ in 0..if cs[c].divergent { 60 } else { 7 } { let e = (r.u() * W as f64) as usize; need |= 1 << e; to |= if r.u() < 0.6 { [0x1f, 0x3e0, 0x1c00][e / 5] } else { 1 << e } }
    let k = &mut cs[c]; if k.n > 0 { let a = (t - k.ended).min(6.0 * s.rtt); k.away += (a - k.away) / (k.n as f64).min(32.0) } k.asked = t; k.round = rounds.len(); k.out = true;
    let (away, n) = (k.away, k.n); let peers = cs[c / PER * PER..][..PER].iter().filter(|o| t - o.asked < sp * s.rtt);
    let mut all = Vec::from_iter(peers.clone().map(|o| o.away)); all.sort_by(f64::total_cmp); let late = away > all[all.len() / 2] * p.g("late", 0.0);
    let behind = peers.filter(|o| if p.g("prog", 0.0) > 0.0 { o.n < n } else { o.away > away * p.g("by", 1.0) }).count() as f64;
    s.seen.push_back(t); s.waiting.push(rounds.len()); rounds.push(Round { client: c, need, hits: need, to, at: t, urgent: late && behind < lag.max(twlag).max(p.g("top", 0.0)), ..<_>::default() }); look = Some(c / PER) }
   Ev::AtHolder(m) => { let g = &msgs[m]; let h = &mut hm[g.holder]; let load: f64 = g.rounds.iter().map(|r| if cs[rounds[*r].client].divergent { 8.0 } else { 1.0 }).sum();
    h.cpu = h.cpu.max(h.packet(t, pk)) + (0.07 + 0.015 * load) * h.slow; let hits = g.rounds.iter().filter(|r| rounds[**r].hits >> g.holder % W & 1 == 1).count();
    // A bad disk is slow for 200 ms in every five, at random.
    let bad = hits > 0 && Rng((t / 200.0) as u64 * 999 + g.holder as u64).u() < 0.2;
    at!(h.cpu + if bad { r.e(5.0 * h.disk) } else { 0.0 } + (0.2 + r.e(0.08) * load.sqrt().min(3.0)) * h.slow, Ev::Reply(m)) }
   Ev::Reply(m) => { let g = &msgs[m]; at!(hm[g.holder].packet(t, pk) + hop!(hm[g.holder], sm[g.server]), Ev::Back(m)) }
   Ev::Back(m) => at!(sm[msgs[m].server].packet(t, pk) + 0.02, Ev::Done(m)),
   Ev::Done(m) => { let g = &msgs[m]; let s = &mut ss[g.server]; let w = &mut s.ways[g.holder]; let x = t - g.sent; w.flying.retain(|f| *f != g.sent);
    w.avg += (x.min(8.0 * w.avg) - w.avg) / 8.0; w.recent.push_front(x); w.recent.truncate(9); let mut v = Vec::from_iter(w.recent.iter().copied()); v.sort_by(f64::total_cmp); w.typ = v[v.len() / 2];
    w.credit += 1.0; w.excess += (x.min(clip * s.typ) - 3.0 - w.excess) / w.credit.min(window); s.typ *= if x > s.typ { 1.002 } else { 0.998 }; s.factor = (s.factor + 0.02 * (f64::from(x > s.factor * w.typ) - late_share)).clamp(1.5, 4.0); w.dev += ((x - s.rtt * 1.1).clamp(0.0, 6.0) - w.dev) / 48.0; s.rtt += (w.avg - s.rtt) / 16.0;
    for &i in &g.rounds { let d = &mut rounds[i]; if d.need != 0 { d.need &= !(1 << g.holder % W); if d.need == 0 { let k = &mut cs[d.client]; s.dur += ((t - d.left).min(2.0 * s.dur) - s.dur) / 32.0; k.ended = if p.g("whole", 0.0) > 0.0 { d.left } else { t }; k.out = false; k.wait += d.left - d.at; k.flight += t - d.left; at!(t + if k.divergent { 2.0 + r.e(1.0) } else { 0.3 + r.e(0.2) }, Ev::Answer(d.client)) } } }
    look = Some(g.server) }
   Ev::Answer(c) => at!(sm[c / PER].packet(t, pk) + hop!(cm[c], sm[c / PER]), Ev::AtClient(c)),
   Ev::AtClient(c) => { let t = cm[c].packet(t, pk) + 0.13 * cm[c].slow; cs[c].n += 1; if cs[c].n == REQS { cs[c].finish = -t; (cs[c].wait, cs[c].flight) = (0.0, 0.0) } if cs[c].n == 2 * REQS { cs[c].finish += t } else { at!(t, Ev::Send(c)) } }
   Ev::Timer(s) => { ss[s].timer = 0.0; look = Some(s) }
   Ev::Review(i) => { let d = &mut rounds[i]; let si = d.client / PER; if d.need != 0 && d.asked.len() < 30 { for e in (0..W).filter(|e| d.need >> e & 1 == 1) { if let Some(h) = pick(&ss[si], si, e, &d.asked) { out.push((h, i)) } } from = si; let _ = (now_h, d.hedged); at!((t + if over < 4.0 { ss[si].factor * ss[si].typ * 1.1 } else { 4.0 * ss[si].rtt }).ceil(), Ev::Review(i)); } }
  }
  if let Some(si) = look.filter(|s| !ss[*s].waiting.is_empty()) { let s = &mut ss[si]; let peers = &cs[si * PER..][..PER];
   let busy = peers.iter().filter(|o| t - o.asked < sp * s.rtt).count() as f64; let n = s.waiting.len() as f64;
   let idle = s.last.iter().filter(|r| rounds[**r].need != 0).count() < 3;
   let mut due = s.left + gap * s.rtt;
   if p.g("own", 0.0) > 0.0 { due = rounds[s.waiting[0]].at + gap * s.rtt }
   if lag > 0.0 && s.waiting.iter().any(|r| rounds[*r].urgent) || count > 0.0 && n >= busy / count { due = due.min(s.left + least * s.rtt) }
   let weight = |r: &usize| if rounds[*r].urgent { p.g("w", 1.0) } else { 1.0 }; let n: f64 = s.waiting.iter().map(weight).sum(); let (ski, pred) = (ski * busy / 15.0, pred * busy / 15.0);
   if ski > 0.0 { let sum: f64 = s.waiting.iter().map(|r| rounds[*r].at * weight(r)).sum(); due = due.min((ski * s.rtt + sum) / n) }
   if pred > 0.0 { // Leave unless the next to come back would save more than it costs those that wait.
    let mut back: Vec<_> = peers.iter().filter(|o| !o.out && t - o.ended < o.away * 1.3).map(|o| (o.ended + o.away - t).max(0.15)).collect(); back.sort_by(f64::total_cmp);
    if !back.iter().enumerate().any(|(k, d)| d * n < pred * s.rtt * (k + 1) as f64) { due = due.min(s.left + least * s.rtt) } }
   while s.seen.front().is_some_and(|at| t - at > 8.0 * s.dur) { s.seen.pop_front(); } let load = s.seen.len() as f64 / 8.0;
   if p.g("rate", 0.0) > 0.0 && (load < p.g("min", 3.0) || s.waiting.len() as f64 >= load * p.g("rate", 0.0)) { due = t }
   if t >= due || idle && (p.g("idle", 1.0) > 0.0) || busy < 4.0 && p.g("idle", 1.0) == 0.0 { s.left = t; s.beats += 1; from = si; let w = std::mem::take(&mut s.waiting); s.last.extend(&w); let k = s.last.len().saturating_sub(3); s.last.drain(..k); s.gap = 0.0;
    let first: Vec<_> = (0..W).map(|e| pick(s, si, e, &[]).unwrap()).collect(); let mut devs: Vec<_> = first.iter().map(|h| s.ways[*h].dev).collect(); devs.sort_by(|a, b| b.total_cmp(a));
    for e in 0..W { let h = first[e]; s.ways[h].n += 1; let trial = s.ways[h].n % every == 0; let twice = s.ways[h].excess + 3.0 > twex * s.typ || twin > 0.0 && s.ways[h].dev >= devs[twin as usize - 1];
     let second = if trial { let others = Vec::from_iter((0..p.g("copies", 3.0) as usize).map(|k| (si + k) % COPIES * W + e).filter(|o| *o != h)); Some(others[s.ways[h].n / every % others.len()]) } else { pick(s, si, e, &[h]) };
     for &i in w.iter().filter(|i| rounds[**i].to >> e & 1 == 1) { out.push((h, i)); if trial && (!one || i == w[0]) || twice || twlag > 0.0 && rounds[i].urgent { out.extend(second.map(|h| (h, i))) } } }
    for &i in &w { rounds[i].left = t; at!((t + if over < 4.0 { s.factor * s.typ * 1.1 } else { 5.0 * s.rtt }).ceil(), Ev::Review(i)); }
   } else if s.timer == 0.0 || due.ceil() < s.timer { s.timer = due.ceil(); at!(s.timer, Ev::Timer(si)) } }
  out.sort(); for g in out.chunk_by(|a, b| a.0 == b.0) { let h = g[0].0; g.iter().for_each(|x| rounds[x.1].asked.push(h)); ss[from].ways[h].flying.push(t);
   at!(sm[from].packet(t, pk) + hop!(sm[from], hm[h]), Ev::AtHolder(msgs.len())); msgs.push(Msg { server: from, holder: h, rounds: g.iter().map(|x| x.1).collect(), sent: t }) }
 }
 let mut f: Vec<_> = cs.iter().map(|c| c.finish).collect(); f.sort_by(f64::total_cmp); let n = nc as f64;
 [f.iter().sum::<f64>() / n, f[nc * 2 / 3], f[nc - 1 - nc / 100], cs.iter().map(|c| c.wait).sum::<f64>() / n, cs.iter().map(|c| c.flight).sum::<f64>() / n, msgs.len() as f64 / n / REQS as f64 * 50.0, ss.iter().map(|s| s.beats as f64).sum::<f64>() / SERVERS as f64]
}
fn main() { let a: Vec<_> = std::env::args().collect(); println!("{:44} mean   2/3   99%  wait flight msgs% beats", "");
 for w in &a[3..] { let all = if w == "old" { String::new() } else { format!("idle=0,rate=.9,lag=2,late=1.03,whole=1,own=1,gap=.5,over=1.5,{w}") }; let p = P(all.split(',').filter_map(|x| x.split_once('=')).map(|(k, v)| (k.into(), v.parse().unwrap())).collect()); let mut s = [0.0; 7];
  for seed in 0..2 { for (s, x) in s.iter_mut().zip(run(seed * 7919, a[1].parse().unwrap(), a[2].parse().unwrap(), &p)) { *s += x / 2.0 } }
  println!("{w:43}{}", s.map(|x| format!("{x:6.0}")).concat()) } }
