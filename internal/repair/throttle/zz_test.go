package throttle

import ("fmt";"os";"strings";"strconv";"testing";"time";"maps")

func TestZZ(t *testing.T) {
	def := maps.Clone(Knob)
	fmt.Println("cols: FQ 8 hosts (1,3,12 msgs) | FQ 30 hosts (1,3,12) | FIFO small reads 10,30% | FIFO 100/300/1000 x 10,30%")
	for _, v := range strings.Fields(os.Getenv("V")) {
		Knob = maps.Clone(def)
		for _, kv := range strings.Split(v, ",") { if k, x, ok := strings.Cut(kv, "="); ok { Knob[k], _ = strconv.ParseFloat(x, 64) } }
		fmt.Printf("%-34s", v)
		run := func(sc int, fair bool, hosts, rh, msgs int, rate, share, frac float64) {
			var r [2]modelResult

			for i := range r {
				m := newLinkModel(7, rate, wideRoundTrip, share)
				m.isFair, m.hostCount, m.readHostCount, m.messageCount, m.readFraction = fair, hosts, rh, msgs, frac
				for range i*sc { m.addSender(newLinkPolicy()) }
				m.runFor(5*time.Second); r[i] = m.runFor(60*time.Second)
			}
			fmt.Printf(" %.2f/%2.0f", float64(r[1].readP99+wideRoundTrip)/float64(r[0].readP99+wideRoundTrip), 100*r[1].utilization)
		}
		for _, n := range []int{1,3,12} { run(1,true, 8, 1, n, 300, .1, .33) }
		fmt.Print(" |")
		for _, n := range []int{1,3,12} { run(1,true, 30, 13, n, 300, .1, .33) }
		fmt.Print(" |")
		
		fmt.Print(" |")
		for _, r := range []float64{100,300,1000} { for _, s := range []float64{.1,.3} { run(1,false, 8, 1, 8, r, s, 1) }}
		fmt.Print(" |")
for _, r := range []float64{100,300,1000} { for _, s := range []float64{.1,.3} { run(4,false, 8, 1, 3, r, s, 1) }}
		fmt.Println()
	}
}
